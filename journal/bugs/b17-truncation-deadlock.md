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

## That truncation returned before other kernels had the size

- **Fix** (`vfs/truncation_fills.go`): the kernel reads the file's capabilities before it suspends writeback. The node then drops the pages, and suspends fills until the truncation has
  finished. So a recall needs no writeback, and the truncation keeps waiting. A `fallocate` makes the kernel omit that read until its next reply with attributes, which a refresh in the background supplies.
- **Tests:** `TestTruncationWithADirtyPageWaitsForASlowReader` and `TestTruncationOfAPreallocatedMappingWaitsForASlowReader` failed before.
  Under the load of the third cycle's script, `FIONREAD` on the other node had the old size after 60 of 102 truncations before, and after 0 of 246 with the fix. With a second storing process, it was 40 of 78 and 0 of 252.
- **Cost:** a truncation of a mapped file first writes back all dirty pages, also those that it removes. The file's page faults wait for it, for up to 15 s. That second process made 1,873 stores instead of 17,018.
- **Open:** the old timeout still applies if the truncation has pages. `TestTruncationRightAfterAFallocateWaitsForASlowReader` shows the first case:
  - It follows a `fallocate` before the refresh. The kernel ignores a `stat` during that call, and a drop there would lose [the data of a direct read](new-quota-drops-pinned-pages.md).
  - A suspended fill was answered, because it may have been part of a deadlock with a local write or refresh, or had waited for 15 s.
  - The volume has no space for the writeback, or the file's first fill comes during the call.
  - The caller is hidden, and a fill comes before the request, the drop takes over 100 ms, or the reader's subscription is still deferred.

Earlier attempts:

| Attempt | Result |
|---|---|
| Wait for 1.5 s instead of 100 ms | Up to half of the truncations of `TestRequestsDoNotWaitForTheirOwnKernelLocks` were still blocked. In 101 of 109 stack samples, the subscriber waited for its kernel's lock of the file |
| Fail with `EIO` after the timeout | Not built: by that count, `ftruncate` would fail in plain use, although it has taken effect |
