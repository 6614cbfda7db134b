# B1, B5 and B11: the kernel applies an outdated size to valid pages

- **Found by:** independent tests of client histories, file contents, names and real programs, and a review of their causes.
- **How it showed:** `msync` of a header turned another node's append into zeros (B1). A late reply to `link` or `chmod` restored an old size and discarded
  synced stores (B5). `cp` and `sendfile` returned zeros that the file never had (B11).
- **Cause:** the kernel zeroes or discards cached pages beyond its own size: at writeback, and some time after it has taken another size from a reply
  (`fuse_change_attributes_i`, `fuse_do_setattr`). Writeback then saves the zeros. A short fill under a larger size leaves padding.
- **Fix** (`vfs/kernel_size.go`, `vfs/fill_size_check.go`): a fill is answered only when the two sizes agree. The node raises the kernel's size before a reply reports it,
  and only its own `stat` lowers it. A reply that may still truncate the page cache is a *size limit*: the size does not rise above it, and pages that
  were filled meanwhile are dropped first. Writeback saves no zeros from beyond such a limit.
- **Tests:** `TestWritebackKeepsOtherChangesToItsPage`, `TestMixedPageCacheLoad`, `TestLateReplyKeepsAStoreToARemoteAppend`,
  `TestFillIsAnsweredOnlyUnderTheSizeOfItsFile`, `TestFillUnderARunningTruncationLosesNoLaterData`.
- **Cost:** a search of `/proc` and a `statx` for the first fill after each change of the size, and for a `stat` of an open file that another node has resized.

## Attempts

| Attempt | Result |
|---|---|
| Hold the exclusive lock until a reply to SETATTR or LINK is applied | Not built: two more commits for each such call on an open file, and it leaves the node's own `stat` uncovered |
| Delay a fill until the reply is applied | `truncate_pagecache` waits for that fill |
| Size limits without the check in writeback | A random load of truncations and shared appends still saved zeros, because the reply to an append raises the size too |
| One `stat` at a time, without a timeout | It waited for the page of the next caller |

## What remains

A splice can still return padding. None of these cases saves it.

- The kernel ignores a smaller size during a `fallocate` without `FALLOC_FL_KEEP_SIZE`, which waits for the fill of a page that it zeroes. After 500 ms the node fails that
  fill with `EINTR` if it comes from a splice. A page fault would get `SIGBUS`, so its fill and that of a hidden caller are answered under the size from before another
  node's truncation. `TestSendfileBesideZeroRangeAndRemoteTruncation` requires the first, and expects the failure for hidden callers. The same timeout applies to an append
  whose offset predates a truncation.
- `filemap_splice_read` reads the size after it has taken a page. If the thread is preempted in between, an append can drop the page and raise the size.
  This comes from reading Linux 6.12.124. `TestMixedPageCacheLoad` would record it, and never has.

[A later decision](../decisions/pinned-and-spliced-pages.md) has what remains today.
