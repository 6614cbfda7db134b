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

## Open: that truncation returns before other kernels have the size

`TestTruncationWithADirtyPageWaitsForASlowReader` shows it, and is expected to fail.

| Attempt | Result |
|---|---|
| Wait for 1.5 s instead of 100 ms | Up to half of the truncations of `TestRequestsDoNotWaitForTheirOwnKernelLocks` were still blocked. In 101 of 109 stack samples, the subscriber waited for its kernel's lock of the file |
| Fail with `EIO` after the timeout | Not built: by that count, `ftruncate` would fail in plain use, although it has taken effect |
| Drop the pages at the kernel's earlier read of the file's capabilities, and delay fills until the reply | Built and undone. Under the third cycle's load, `FIONREAD` had the old size after 0 of 246 truncations instead of 60 of 102. But it [lost the data of reads](new-truncation-drops-pinned-pages.md), [deadlocked two nodes](new-suspended-fills-deadlock-two-nodes.md) and [failed on a full volume](new-truncation-fails-on-a-full-volume.md), which is worse. It also missed a truncation right after a `fallocate`, for which the kernel omits that read |

[The present design](../decisions/mapped-resize.md) closes what is listed as open here.
