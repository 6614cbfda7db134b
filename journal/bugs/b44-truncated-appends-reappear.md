# B44: an append reappears after another node's truncation

- **Found by:** independent test of file contents.
- **How it showed:** in 20 of 20 logs, a record whose `write` had returned followed the content that another node wrote after `O_TRUNC`.
- **Cause:** shared appends are buffered without a lock, and a truncation did not wait for them.
- **Fix:** it waits for the appenders, as `rename` and `link` do.
- **Test:** `TestTruncationRemovesBufferedAppendsOfAnotherNode`. `TestBufferedSharedAppendFailsAfterAnExtensionToTheSizeLimit` relied on the old order, and now appends during the extension.
- **Cost:** one read of the store for each truncation, up to 2 s beside another node's shared appends, and a wait for the fence of a dead appender.

## With a dirty mapped page

- **Cause:** the wait must end if a recall needs the writeback that the truncation suspends. The append then followed the truncation.
- **Fix:** the truncation announces itself to the appenders, whose acknowledgements need only the store, and its commit increments a count in the inode.
  An appender discards what it had buffered before its acknowledgement, once it sees that increment under the exclusive lock. A failed truncation discards nothing.
- **Tests:** `TestTruncationWithADirtyPageRemovesBufferedAppends`, `TestTruncationWithADirtyPageLowersTheKernelSizeOfAnAppender` and `TestAnnouncedTruncation*`.
  `TestTruncationWithADirtyPageBesideAPausedAppender` checks that the new wait ends, and loses no store.
- **Result:** with 4 appending nodes, of which 2 also stored and truncated, a record reappeared in 0 of 107 logs instead of 84 of 121, and in 0 of 53 on Linux 6.12. No later record was lost.
- **Cost:** such a truncation exchanges one message with each appender, and waits for a dead one until its lease ends. The inode has a new optional field.
  The appender's next publication takes the exclusive lock.
- **Failed attempt:** a drop of the pages before the truncation passed that test, but [had to be undone](b17-truncation-deadlock.md#open-that-truncation-returns-before-other-kernels-have-the-size).
- **Open:** if that `ftruncate` extends the file, the append is kept, but follows the new end. `TestExtensionWithADirtyPageIncludesBufferedAppends` shows that.
  The append belongs in the page that the truncating kernel may hold dirty, whose writeback would replace it with zeros.

| Attempt for the extension | Result |
|---|---|
| Fail an announced extension with `EINTR`, without effect | Built and undone. That test passed, because Go repeats the call. But beside two appending nodes, 15 of 15 plain `ftruncate` calls failed at least once. With a second process that stored every 0.3 s, one call failed 66 times, for the whole 25 s of the load |
| The appender writes at the old size later | Not built: it would replace a later, synced write to that range. Skipping the bytes that are not zero still replaces written zeros |
| A writable fill first drains all appenders | Not built: their publication needs the lock for which that fill queues, and they can register again meanwhile |
| The acknowledgement carries the buffered bytes, and the extension commits them | Not built, but the most promising. It needs a new key that the appender's own publication deletes, and a size limit on the dirty page |

[The present design](../decisions/mapped-resize.md) closes what is listed as open here.
