# A rename gave `EBUSY` in an outage of the store

**Found by** seed 2233 of `TestSeeds`. A rename without a stall policy waited for the subscribers of a file that had changed during the call. The store then had no quorum for 20 s.

**Cause.** The timeout against a deadlock also ran while no subscriber could answer.

**Fix.** It counts only the seconds in which the node's locks are valid.

**Test.** None is directed. The seed passes, but the fix also changes its schedule, so that proves little.

**A second seed,** of `TestOverwriteSeeds`, reported 291 used blocks without a file. The harness had taken the volume for idle while an orphan was still in an inline log, and its blocks were freed during the check.
The harness now also waits until no inode lacks a link. A first version waited for empty inline logs, but an idle member keeps entries that are already reclaimed.
