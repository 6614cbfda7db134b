# K34: a killed caller stayed for a whole outage

- **Found by:** CI, and the independent test of the known bugs.
- **How it showed:** `TestKilledCallersExitWithoutAQuorum` failed in 12 of 177 runs under load, with a caller in the state D.
- **Cause:** the LOOKUP of the node's walker held a directory's lock while it waited for the store. No signal ends a wait for that lock.
- **Fix:** without a quorum, the lookups of the node's own threads get EINTR within 200 ms. The kernel keeps its dentry after that error.
- **Tests:** `TestKilledCallerExitsBehindTheWalker`. The old test passed 204 of 204 runs with the race detector, six at once on four busy cores.
- **Open:** if another program holds the lock, only a reply to that program releases it. `write` has no retry, and FUSE refuses the kernel's restart codes, so
  the reply would fail a call that is promised to block, perhaps with an unknown outcome. The waiter has no request by which the node could notice it
  (`TestKilledCallerExitsBehindAnotherCaller`).
