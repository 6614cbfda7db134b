# B44: an append reappears after another node's truncation

- **Found by:** independent test of file contents.
- **How it showed:** in 20 of 20 logs, a record whose `write` had returned followed the content that another node wrote after `O_TRUNC`.
- **Cause:** shared appends are buffered without a lock, and a truncation did not wait for them.
- **Fix:** it waits for the appenders, as `rename` and `link` do.
- **Test:** `TestTruncationRemovesBufferedAppendsOfAnotherNode`. `TestBufferedSharedAppendFailsAfterAnExtensionToTheSizeLimit` relied on the old order, and now appends during the extension.
- **Cost:** one read of the store for each truncation, up to 2 s beside another node's shared appends, and a wait for the fence of a dead appender.
- **With a mapping:** the wait ended if a recall needed the writeback that the truncation suspends. The node now [drops the pages first](b17-truncation-deadlock.md#that-truncation-returned-before-other-kernels-had-the-size).
  `TestTruncationWithADirtyPageRemovesBufferedAppends` failed before.
- **Open:** in the cases listed there, the truncation still has pages, and the append can follow it (`TestTruncationRightAfterAFallocateRemovesBufferedAppends`). A longer wait is a deadlock, and `EINTR` would fail `ftruncate` in plain use.
