# K13, K14: `close` returns before an unfenced reader has the new size

- **Found by:** CI, and the independent test of the known bugs.
- **How it showed:** a node opened a file and was paused for 3.5 s. Another node's `close` returned after 2.3 s, and `FIONREAD`,
  `sendfile` and `copy_file_range` on the first node then used the old size.
- **Cause:** a short `open` defers its subscription, and relies on the store to report its read lease to writers. The store forgot
  that lease after 2.3 s, and the writer took the same timeout for an acknowledgement.
- **Fix:** the store keeps a lease until its holder's read horizon has passed it, and the writer waits until the holder has acknowledged or lost
  its lease. [late-subscriptions.md](../late-subscriptions.md#release-by-the-read-horizon) has the options. A subscription in every
  `open` would also be correct, but adds two operations to each file that the main job reads.
- **Tests:** `TestChangeWaitsForAReaderThatCannotCommit`, `TestCloseWaitsForAReaderThatPausesBeforeItsSubscription`. The three scripts pass.
- **Cost:** a change waits 5 s for a dead node that had looked the file up, instead of 2.3 s.

That fix had [a bug of its own](new-leader-forgets-read-leases.md), which failed the same test.
