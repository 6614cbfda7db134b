# B17: ftruncate with a dirty mapped page deadlocks

- **Found by:** independent tests of file contents, of client histories and of real programs. A later test of the first fix found the third cycle.
- **How it showed:** the call blocked for 31 s, its healthy node was fenced, and the stores were lost.
- **Cause:** the kernel suspends writeback until the reply to a truncation, and three waits of that request needed writeback:
  1. The subscriber's refresh is a `stat`, which recalled the mapped writer.
  2. That refresh waits for a page whose fill waits for the truncating node's lock.
  3. The truncation of a shared log stayed in the queue behind another node after a fill on its own node had taken the lock.
- **Fix:** the node's own GETATTR recalls nobody. A truncation continues its notification in the background once it has blocked a drop of pages for 100 ms.
  A wait for a ticket ends when the node holds the lock.
- **Tests:** `TestRequestsDoNotWaitForTheirOwnKernelLocks`, `TestTruncationsBesideSharedAppendsAndStores`.
- **Cost:** in the second case `ftruncate` can return before other kernels have the size. `fsync` and `close` still wait.
