# `fsync` of a writable descriptor hid a loss in a fence

- **Found by:** comparison of the fix of [B49](b49-database-unreadable-after-pause.md) with promise FS-49. 0.4.0 gave `EIO`.
- **How it showed:** a node was fenced with buffered writes, and rejoined. `fsync` through a new writable descriptor succeeded on every node.
- **Cause:** the exception for a database's recovery applied to every caller.
- **First fix:** that `fsync` gave `EIO` again, unless the caller held any advisory lock or the file had been written since. Both exceptions still broke the promise for ordinary programs.
- **Fix:** after any confirmed loss, it succeeds only for SQLite's own files under SQLite's lock: a name that ends in `-journal` or `-wal`, or a file that has such a lock itself.
  The stored flag for later writes is no longer set, and is ignored where it exists.
- **Same mistake:** after a full volume or a disk error, a program with a SQLite connection, or its child, could sync any marked file.
- **Tests:** `TestWritableDescriptorReportsALossInAFence` and `TestWritableDescriptorReportsALossInAFenceAfterLaterWrites` fail without the fix.
  `TestSQLiteRecoversFromALossInAFence` runs the real program in four journal modes, and fails without the exception.
- **Cost:** any other database that syncs a marked file through a descriptor that has not changed it gets `EIO` after a fence, until `lost-writes accept`, as in 0.4.0.
  So does SQLite if it uses no byte-range locks, or if its journal has had a second link. Recovery after a crash is unchanged.
- **Open:** SQLite's exception itself, as `TestJournalReportsALossUnderSQLitesLock` shows. Without it, [B49](b49-database-unreadable-after-pause.md) returns.
- **Rejected:** a single `EIO` for each loss. Any other program could consume it, and SQLite's first query would fail.
