# Before Linux 6.16, a late writeback loses mapped stores

- **Found by:** CI's run of `TestMixedPageCacheLoad` on Linux 6.12.124. It showed again in 1 of 43 repetitions.
- **How it showed:** without a fault, as `EIO` with a mark.
  The end of an exclusive advisory lock lost stores in the same way, on one node.
- **Cause:** that kernel copies a page for its writeback and counts it as clean. `close`, `fsync` and direct transfers suspend the queue of those copies until their thread
  has run again (`fuse_sync_writes`). A page that `munmap` wrote back meanwhile escaped the invalidation and the node's wait. If the node had filled any other
  page under a new lock by the time it arrived, it was accepted, and could undo another node's write. Only the unit test has shown that.
- **Fix** (`fusefs/suspended_writeback.go`, `vfs/late_writeback.go`): after it has dropped all pages, the node makes a direct read of the file with a null buffer. `fuse_direct_io` returns from that only when
  the queue is empty. If the node cannot open the file, or after 5 s, it goes on, but accepts only pages that it has filled since, until the queue has drained. The same wait follows a fence.
- **Rejected:** waiting only for the kernel's lock of the file. Its holder can be waiting for a suspended fill, so that wait would often end by a timeout.
- **Tests:** `TestDroppedPagesKeepStoresBesideALateClose`, which CI runs on Linux 6.12, where its unlock case failed 3 of 3 times without the fix. `TestLatePageIsRejectedUnderTheNextLock`.
- **Cost:** on those kernels, one open of the file for each recall of writable pages and each such unlock, which inotify reports. Later kernels are not probed.
- **What remains:** a node that is not root cannot probe a file that only an ACL lets it read, or that it may not read. A late page then gives `EIO` and a mark. So does a probe that waits 5 s for a request slot. Both come from reading the code.
  `TestStoresSurviveAFailedWaitForTheirWriteback` simulates the failed wait, and is expected to fail. No fix was tried: to accept the page could undo another node's synced write, and an unbounded wait can deadlock.
