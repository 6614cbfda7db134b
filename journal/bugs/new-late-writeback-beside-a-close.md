# Before Linux 6.16, a late writeback loses mapped stores

- **Found by:** CI's run of `TestMixedPageCacheLoad` on Linux 6.12.124. It showed again in 1 of 43 repetitions.
- **How it showed:** without a fault, as `EIO` with a mark.
  The end of an exclusive advisory lock lost stores in the same way, on one node.
- **Cause:** that kernel copies a page for its writeback and counts it as clean. `close`, `fsync` and direct transfers suspend the queue of those copies until their thread
  has run again (`fuse_sync_writes`). A page that `munmap` wrote back meanwhile escaped the invalidation and the node's wait. If the node had filled any other
  page under a new lock by the time it arrived, it was accepted, and could undo another node's write. Only the unit test has shown that.
- **Fix** (`fusefs/suspended_writeback.go`, `vfs/late_writeback.go`): after it has dropped all pages, the node makes a direct read of the file with a null buffer. `fuse_direct_io` returns from that only when
  the queue is empty. If the node cannot open the file, or after [six timeouts](writeback-probe-timeout-loses-stores.md), it goes on, but accepts only pages that it has filled since, until the queue has drained. The same wait follows a fence.
- **Rejected:** waiting only for the kernel's lock of the file. Its holder can be waiting for a suspended fill, so that wait would often end by a timeout.
- **Tests:** `TestDroppedPagesKeepStoresBesideALateClose`, which CI runs on Linux 6.12, where its unlock case failed 3 of 3 times without the fix. `TestLatePageIsRejectedUnderTheNextLock`.
- **Cost:** on those kernels, one open of the file for each recall of writable pages and each such unlock, which inotify reports. Later kernels are not probed.
- **What remains:** a node that is not root cannot probe a file that only an ACL lets it read, or that it may not read. A late page then gives `EIO` and a mark. This comes from reading the code.
  `TestStoresSurviveAFailedWaitForTheirWriteback` simulates the failed wait, and is expected to fail. To accept the page could undo another node's synced write.
- **Tried for such files:** the probe of the kernel's lock, which needs no permission, with a timeout of 0.9 s, followed by the wait for queued writeback. The experiment used it for all files on Linux 6.12.
  `TestMixedPageCacheLoad` had not ended when its one run was stopped after 8 minutes, whereas it and two other tests took 147 s with the direct read. The stall was not analyzed; it fits the rejection above. The change was dropped.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
