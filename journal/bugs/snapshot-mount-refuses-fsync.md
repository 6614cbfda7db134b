# `fsync` gives EOPNOTSUPP in a snapshot mount

- **Found by:** an independent test.
- **How it showed:** `sync FILE` failed for files and directories. It succeeds on a local file system that is mounted read-only.
- **Cause:** go-fuse answers `ENOTSUP` for a node without an `Fsync` method.
- **Fix:** `Fsync` returns success, because a snapshot has no unsaved data.
- **Test:** `TestFsyncSucceedsInASnapshotMount`.
