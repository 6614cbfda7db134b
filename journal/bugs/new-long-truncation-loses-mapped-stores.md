# A truncation of over 5 s loses mapped stores on Linux 6.12

- **Found by:** independent test of announced truncations.
- **How it showed:** a `close` queued a dirty page during an `ftruncate` that waited for the store or a dead appender. The store to that page was lost, and `close` and `fsync` gave `EIO`.
- **Cause:** an unlock or an unconfirmed lease dropped the pages. The probe for their suspended writeback ended after 5 s, and the node then rejected that writeback.
  [Announcements](b44-truncated-appends-reappear.md#with-a-dirty-mapped-page) added the wait for the appender.
- **Fix:** a drop whose probe has failed beside a truncation is repeated until the reply. Between attempts it admits fills and other drops, for which the truncation may be waiting.
- **Tests:** `TestLongTruncationKeepsQueuedWriteback`, `TestDropAdmitsFillsDuringALongTruncation`, and `TestTruncationDuringAnOutageKeepsMappedStores` on Linux 6.12.
- **Result:** 11 runs whose truncation took 8 to 13 s kept the store. On an overloaded host, one more ended with `EIO` from the final `open` on a third node. Its logs were not kept, so the cause is unknown.
- **Cost:** the recall or unlock waits for the truncation.

## After 30 s

- **Found by:** reading that fix.
- **Cause:** the attempts ended after 30 s, because nothing proves that a truncation never waits for a release. The stores were then lost as before. On later kernels, such a deadlock would end with the node's fence.
- **Fix:** the drop has no timeout. The truncation is interrupted instead, once it has blocked a drop of writable pages for 20 s, not counting announcements or the time without a valid lease.
- **Cost:** that truncation fails with `EINTR`, or with `EIO` if it has taken effect and other kernels lack the size. Before Linux 6.16, one whose wait cannot be interrupted delays the recall until it ends.
- **Tests:** `TestTruncationBeyondTheRetryTimeoutKeepsQueuedWriteback` and `TestTruncationThatWaitsForTheReleaseIsInterrupted` failed before. Both use a simulated kernel. Nothing was run on Linux 6.12.
- **What remains:** a node whose probes cannot open the file gives up after 30 of them, as it does after one without a truncation.

## Outside `SetAttributes`

- **Found by:** review of the fix for truncations by path.
- **Cause:** a request did not count as a truncation while it waited for an abandoned request or its admission. `SetAttributes` also replaced the request's channel with one that it closed earlier.
- **Fix:** `runRequest` starts the count before any wait, and nested or overlapping requests share one channel.
- **Tests:** `TestTruncationBehindAnAbandonedRequestKeepsQueuedWriteback` and `TestTruncationRequestOutlastsSetAttributes` failed before.
