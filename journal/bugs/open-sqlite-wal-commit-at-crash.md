# Open: SQLite in WAL mode reports a commit that is lost

- **Found by:** the independent test of [the order of stores](new-sqlite-wal-store-order.md).
- **How it shows:** a node's kill lost a returned commit in 3 of 32 databases. A full volume did so in 2 of 3 runs with `synchronous` below `FULL`. All databases stayed intact.
- **Cause, inferred:** the unlock that publishes the index fails, and SQLite ignores its result.
- **Not tried:** failing the other nodes' descriptors of a file that has lost mapped stores, so that they reconnect and recover from the log.
- **Test:** `TestSQLiteReportsNoCommitThatACrashHasLost`, expected to fail. The full volume has none.
