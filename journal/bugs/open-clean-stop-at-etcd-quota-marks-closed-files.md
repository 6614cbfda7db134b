# A clean stop at etcd's quota marked closed files (partly open)

- **Found by:** an independent test of closes at etcd's quota.
- **How it showed:** 24 writers created, wrote, closed and renamed files until the quota. For 1 to 8 files whose `close` had succeeded, `fsync` of a read-only descriptor on another node gave `ENOSPC`.
  After SIGTERM of the nodes, a larger quota, a snapshot before the next mount and its restore, those complete files were marked, so `rename` and `fsync` gave `EIO`. No data was lost.
  There was no mark in 3 runs below the quota, in 4 with a visible caller's nonempty files, or in 1 without the stop.

| Files | Marked | Runs | Earlier builds | Cause, from reading the code |
|---|---|---|---|---|
| 100 bytes, from outside the node's PID namespace | By the restore | 4 of 4 | 0 of 4 on 0.4.0. It is a regression: such a `close` no longer counts as the opener's | etcd refuses the commit that deletes the `v` key at RELEASE, and the stop abandons the retries of `DeferRelease` |
| Up to 70,000 bytes, from there too | By the restore | 4 of 4 | 4 of 4 before that change. 0.4.0 was not run | Probably the exclusive lock, which stays until RELEASE |
| Empty, from a visible caller | Also without a restore | 4 of 4 | 4 of 4 on 0.4.0 | `markWriterClean` discards the error of its commit, so `close` succeeds while the record has an unclean writer |

- **Fix:** a refused deletion of the `v` key is repeated in a transaction without a put, which etcd accepts at its quota. A stop deletes the keys of released handles, and waits
  for running deletions. `close` and `fsync` return the error of `markWriterClean`, so the third row's file gets `ENOSPC` before its mark.
- **Tests:** `TestCleanStopAtTheQuotaOfEtcdMarksNoClosedFile`, on real processes without a hidden caller; `TestCloseDeletesTheOpenWriterKeyFromAFullStore`,
  `TestStopDeletesOnlyTheOpenWriterKeyOfAReleasedHandle` and `TestFlushFailsIfAFullStoreKeepsTheWriterUnclean`.
- **Open:** a file that still has the exclusive lock at its RELEASE, as after an `fsync`, needs a put to end it. The restore of a snapshot from before the next mount marks that file,
  as in 0.4.0. The live volume does not. `TestRestoreMarksNoSyncedFileThatWasClosedAtTheQuotaOfEtcd` is expected to fail.
- **Rejected:** to ignore the clean locks of a stopped node would omit the marks of files that were still open, whose `v` keys etcd refuses too.
  To end the lock in FLUSH would fail the `close` of a synced file. A stop that waits for its releases would last until the quota is raised.
