# A full volume left a SQLite database unusable

- **Found by:** independent test of programs on a full volume. 0.4.0 has it too.
- **How it showed:** an `UPDATE` with the rollback journal ran out of space. After space was freed, every `SELECT` on any node gave "disk I/O error" until `lost-writes accept`, in 3 of 4 runs.
- **Cause:** the loss failed SQLite's descriptors, so it left a hot journal. The next connection syncs that through a writable descriptor that has changed nothing, which gave `EIO` for good.
- **Fix:** that `fsync` succeeds if the caller holds a lock in SQLite's lock-byte page. A loss that no call has reported still fails one `fsync`, as on a local file system.
  The mark stays, so `rename` and `link` still fail.
- **Test:** `TestLostWritesOnAFullVolume`. In four reruns of the first case, the database recovered by itself each time. In one, the first `SELECT` failed.
- **Rejected:** success for every writable descriptor after a reported loss. That would weaken promise FS-49 for all programs.
