# Before Linux 6.16, the writeback of a page that is being dropped undoes a write

- **Found by:** repetitions of `TestMixedPageCacheLoad` on Linux 6.12.124, in 3 of 88.
- **How it showed:** a `pwrite` succeeded, and the next `pread` on the same node returned the previous byte. There was no fault, error or mark.
- **Wrong guess:** the first failure was taken for [the suspended queue](new-late-writeback-beside-a-close.md). It recurred after that fix.
- **Cause:** a write drops the pages of its range and waits for their writeback, but only if the node's set has them. A recall or an unlock removes a page from
  that set when its invalidation returns, and waits for the writeback afterwards. A write in between saw no page, and the older copy then replaced it.
  Later kernels wait for the writeback in the invalidation.
- **Fix** (`vfs/late_writeback.go`): a change also waits while any invalidation's writeback has not been awaited.
- **Tests:** `TestWriteFollowsTheWritebackOfAPageThatARecallHasDropped`, which always fails without the fix. `TestWritesSurviveTheWritebackOfAPageThatIsBeingDropped`,
  which CI runs on Linux 6.12, failed there in 5 of 10 runs without it, and in none of 10 with it. `TestMixedPageCacheLoad` then passed there 101 times in 101 runs.
- **Cost:** such a change waits for the file's running writeback.
