# SQLite in WAL mode reads old pages, and loses commits

- **Found by:** the independent test of programs, which found the first row. The others came from a search for the same mistake. 0.4.0 has the first too, and the same code for all.

| How it showed | Cause | Test |
|---|---|---|
| Three shells on three nodes got "database disk image is malformed" in 5 of 5 rounds without a fault. Some databases stayed damaged | A partial checkpoint writes the database without `fsync`, and announces that in the mapped `-shm` file. The recall published only the latter | `TestSQLiteReadsAPartialCheckpointOfAnotherNode` |
| With `synchronous = NORMAL`, the first read on another node gave that error | The same for the `-wal` file, which has no lock of its own | `TestSQLiteReadsAnUnsyncedLogOfAnotherNode` |
| A synced commit was gone after its node's crash, if another node had a connection open | The unlock did not write the mapped index back. The old one is valid, so SQLite ran no recovery | `TestSQLiteCommitSurvivesACrashBesideAnotherConnection` |

- **Fix** (`vfs/store_order.go`): the writeback of a page first publishes what the owners of the file's `fcntl` locks have written to other files, and fails if that is lost
  (`TestStoresFailOnlyAfterLostWritesOfALockOwner`). Each WRITE carries the kernel's lock owner, so this needs no `/proc`. The end of an exclusive lock writes the pages back.
- **Cost:** each WAL transaction publishes the index and the log, and faults the index in again.

## Options

| Option | Verdict |
|---|---|
| Reads under a lock recall the writer | The log has no lock, and a crash would still keep the index without the pages that it announces |
| Publish at the unlock only | A recall publishes the index earlier |
| Publish all buffers of the node | Each transaction would wait for unrelated streams, and fail with them |

Programs that signal through a mapping without an `fcntl` lock, or after a shared append, must still call `fsync` first, as FS-5 says.
