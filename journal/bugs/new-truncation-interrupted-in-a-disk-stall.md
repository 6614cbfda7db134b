# A truncation failed with `EINTR` in a disk stall

- **Found by:** independent test of the page-cache fixes. The second fix in `new-long-truncation-loses-mapped-stores.md` caused it.
- **How it showed:** the disk stalled for 25 s while a node truncated a recalled file with a dirty page and a buffered write. `ftruncate` gave `EINTR` after 21 s without a signal.
- **Cause:** the 20 s that end a deadlock with the drop of pages included the truncation's wait for the publication of the buffer.
- **Fix:** time in which the inode's mutex is busy does not count. Its holder waits for the disk, space or the store, and never for a drop, whose writeback needs that mutex.
  Each counted second extends the recall's deadline, so that a deadlock after a stall still ends with the interrupt and not with a fence.
- **Tests:** `TestDiskStallDoesNotInterruptATruncation` and `TestDeadlockAfterADiskStallEndsBeforeTheRecallDeadline` failed before. The second also fails without the extension.
- **What remains:** a deadlock is still inferred from a timeout. By reading, a truncation can be interrupted behind an abandoned request that waits 20 s for another file's disk I/O.
  A node whose disk stalls beyond the recall's deadline of 30 s is fenced, with or without a truncation.
- **Why the interrupt behind an abandoned request stays:** it has no effect on the file, and lets the recall end. Without it the recall would reach its deadline, and the fence would lose the stores.
  It needs a caller that was killed without a quorum, a disk stall of 20 s and a recall of dirty pages at once, and was not reproduced on real mounts.
  `TestTruncationBehindASlowAbandonedRequestIsNotInterrupted` simulates it, and is expected to fail.
