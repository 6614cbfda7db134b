# The exit of a third node gave EIO to the holder of a valid lock

- **Found by:** the independent test of unlocks and unmounts, in 6 of 6 runs. It was a regression of e7f927c.
- **How it showed:** nodes A and B are lazily unmounted, and C serves the same path. A process locks through A, and B exits.
  The process's `mkdir` through C gave `EIO` until it closed the file.
- **Cause:** at the exit of any other node, `listFormerHolders` also read the new records of running nodes.
- **Fix:** a later read skips the records of running nodes that it did not have before. Their exit causes another read.
  The first read is unchanged: see [holder-unnoticed-after-restart.md](holder-unnoticed-after-restart.md).
- **Test:** `TestExitOfAThirdOverlappingNodeKeepsALockValid`, which also requires `EIO` once A is killed.
