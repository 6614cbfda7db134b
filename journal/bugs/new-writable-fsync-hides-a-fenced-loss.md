# `fsync` of a writable descriptor hid a loss in a fence

- **Found by:** comparison of the fix of [B49](b49-database-unreadable-after-pause.md) with promise FS-49. 0.4.0 gave `EIO`.
- **How it showed:** a node was fenced with buffered writes, and rejoined. `fsync` through a new writable descriptor succeeded on every node.
- **Cause:** the exception for a database's recovery applied to every caller.
- **Fix:** that `fsync` gives `EIO` again, with two exceptions. A caller that holds an advisory lock may be recovering, as SQLite is when it syncs a hot journal.
  And once the file has been written again, the call may belong to a database without locks that syncs in another process. The mark records that as `IsResumed`.
- **Tests:** `TestWritableDescriptorReportsALossInAFence` was expected to fail, and now also covers both exceptions. `TestLostWritesAfterAFence` asserts the `EIO` again.
- **Open:** the exceptions still break the promise, as `TestWritableDescriptorReportsALossInAFenceAfterLaterWrites` shows. The node gets the same request from a database.
  A database that takes no lock and syncs before it writes gets `EIO` until `lost-writes accept`, as in 0.4.0.
- **Rejected:** a single `EIO` for each loss. Any other program could consume it, and SQLite's first query would fail.
