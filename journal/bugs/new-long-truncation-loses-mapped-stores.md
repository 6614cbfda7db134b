# A truncation of over 5 s loses mapped stores on Linux 6.12

- **Found by:** independent test of announced truncations.
- **How it showed:** a `close` queued a dirty page during an `ftruncate` that waited for the store or a dead appender. The store to that page was lost, and `close` and `fsync` gave `EIO`.
- **Cause:** an unlock or an unconfirmed lease dropped the pages. The probe for their suspended writeback ended after 5 s, and the node then rejected that writeback.
  [Announcements](b44-truncated-appends-reappear.md#with-a-dirty-mapped-page) added the wait for the appender.
- **Fix:** a drop whose probe has failed beside a truncation is repeated until the reply. Between attempts it admits fills and other drops, for which the truncation may be waiting.
- **Tests:** `TestLongTruncationKeepsQueuedWriteback`, `TestDropAdmitsFillsDuringALongTruncation`, and `TestTruncationDuringAnOutageKeepsMappedStores` on Linux 6.12.
- **Result:** 11 runs whose truncation took 8 to 13 s kept the store. On an overloaded host, one more ended with `EIO` from the final `open` on a third node. Its logs were not kept, so the cause is unknown.
- **Cost:** the recall or unlock waits for the truncation.
- **Open:** the attempts end after 30 s, not counting announcements and the waits for a valid lease or the inode's mutex. The stores are then lost as before.
  The limit remains because nothing proves that a truncation never waits for a release. `TestTruncationBeyondTheRetryTimeoutKeepsQueuedWriteback` shows the loss on a simulated kernel.
