# K16: a directory's rename publishes a file with lost writes

- **Found by:** the documentation admitted it, and the independent test of the known bugs showed it.
- **How it showed:** after its writer's crash, a partial file passed an `fsync` on another node and the rename of its directory.
- **Cause:** only the renamed inode was checked.
- **Fix:** the rename checks every file below the directory, and the first `fsync` of any writer reports a loss that nobody has seen. [lost-writes.md](../lost-writes.md#directories) has the options and cost.
- **Tests:** `TestRenameOfADirectoryChecksTheFilesBelowIt`, `TestFirstSyncOfAnyWriterReportsALoss`.

A writable descriptor's `fsync` still succeeds after a crash or fence of another writer. Otherwise [no database could recover](b49-database-unreadable-after-pause.md).
