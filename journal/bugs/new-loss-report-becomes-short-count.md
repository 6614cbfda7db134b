# The report of another writer's loss became a short count

- **Found by** `TestExtendedCallsUnderRandomFaults`, in 1 of its first 20 runs.
- **Symptom.** After a disk error on another node, an `O_SYNC` append of 500 buffers returned a short count, although all of it was in the file.
  A program would append the rest again. No later `fsync` reported the loss.
- **Cause.** The last piece returned the one `EIO` for that loss, and the kernel returns the length of the earlier pieces in place of an errno.
- **Fix.** A later piece syncs only its own changes, and leaves the report to the next `fsync` or unsplit synchronous write. No cost.
- **Test.** `TestLaterPieceLeavesAnotherWritersLossToTheNextSync`.
