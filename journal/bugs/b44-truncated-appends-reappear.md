# B44: an append reappears after another node's truncation

- **Found by:** independent test of file contents.
- **How it showed:** in 20 of 20 logs, a record whose `write` had returned followed the content that another node wrote after `O_TRUNC`.
- **Cause:** shared appends are buffered without a lock, and a truncation did not wait for them.
- **Fix:** it waits for the appenders, as `rename` and `link` do.
- **Test:** `TestTruncationRemovesBufferedAppendsOfAnotherNode`. `TestBufferedSharedAppendFailsAfterAnExtensionToTheSizeLimit` relied on the old order, and now appends during the extension.
- **Cost:** one read of the store for each truncation, up to 2 s beside another node's shared appends, and a wait for the fence of a dead appender.
- **Open:** the wait ends if a recall needs the writeback that the truncation suspends, which takes a writable mapping of the log. The append then follows the truncation.
  `TestTruncationWithADirtyPageRemovesBufferedAppends` shows that. A longer wait is a deadlock, and `EINTR` would fail `ftruncate` in plain use. A fix needs a new message that makes the appender discard its buffer, which was not built.
- **Failed attempt:** a drop of the pages before the truncation passed that test, but [had to be undone](b17-truncation-deadlock.md#open-that-truncation-returns-before-other-kernels-have-the-size).
