# The next holder of a lock reads old data after a failed publication (open)

- **Found by:** the fix of [the order of unlocks](unlock-precedes-publication-of-other-files.md), as its remainder.
- **How it shows:** the holder's write is lost and its unlock fails. The next holder's lock and reads succeed, and return the data from before that write.
- **Cause:** the mark of lost writes fails `fsync`, `rename` and `link`, but no lock request or read.
- **Not fixed:** no fix was tried, because a database's recovery needs both calls.
- **Test:** `TestNextHolderLearnsOfAFailedPublication`, an expected failure.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
