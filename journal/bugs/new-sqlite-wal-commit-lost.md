# SQLite in WAL mode reports a commit that is lost

- **Found by:** the independent test of [the order of stores](new-sqlite-wal-store-order.md).
- **How it showed:** a node's kill lost a returned commit in 3 of 32 databases. A full volume did so in 2 of 3 runs with `synchronous` below `FULL`. All databases stayed intact.
- **Cause:** SQLite ignores the result of the unlock that publishes its mapped index, and below `FULL` also its log. The old index stays valid, so other connections overwrite the commit's frames.
- **Fix** (`vfs/sqlite_wal.go`): no error can reach SQLite, so the node recognizes its two files by name and content.
  1. The write that completes a transaction in a `-wal` file is synchronous, so its failure fails the `COMMIT`.
  2. While a `-shm` file is marked for lost writes, each fill of its first page clears the flag `isInit`. SQLite takes that for a crashed writer, and rebuilds the index from the log.
     The writeback of that page removes the mark.
- **Tests:** `TestSQLiteCommitSurvivesTheLossOfItsNode` (kills and pauses), `TestSQLiteCommitSurvivesAFailedWriteOfItsIndex` and `TestSQLiteReportsNoCommitThatAFullVolumeHasLost`
  inject the fault at the publication, and fail without the fix. `TestSQLiteReportsNoCommitThatACrashHasLost` is no longer expected to fail.
- **Cost:** each transaction waits for its log as with `synchronous = FULL`, also under `locking_mode = EXCLUSIVE`. The first access after such a loss reads the whole log.

## Options

None of these was built.

| Option | Verdict |
|---|---|
| Fail the other nodes' descriptors of the index | Each crash would fail all connections. The last one to close takes no lock on the index, so it would checkpoint by the old one and delete the log |
| Make all writes of a lock's holder synchronous | Two commits to the store for each page of a transaction |
| Drop the index's pages after each write to the log, so that the next store faults | The error would be `SIGBUS`, and a crash after that fault would still lose the store |
| Write the invalid header to the disk | A full volume has no space for it |

Another program that announces its commits only by stores, and ignores the unlock's error, can still lose them. It must call `msync`.
