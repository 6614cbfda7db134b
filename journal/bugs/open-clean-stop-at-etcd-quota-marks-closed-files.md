# A clean stop at etcd's quota marks closed files (open)

- **Found by:** an independent test of closes at etcd's quota.
- **How it showed:** 24 writers created, wrote, closed and renamed files until the quota. For 1 to 8 files whose `close` had succeeded, `fsync` of a read-only descriptor on another node gave `ENOSPC`.
  After SIGTERM of the nodes, a larger quota, a snapshot before the next mount and its restore, those complete files were marked, so `rename` and `fsync` gave `EIO`. No data was lost.
  There was no mark in 3 runs below the quota, in 4 with a visible caller's nonempty files, or in 1 without the stop.

| Files | Marked | Runs | Earlier builds | Cause, from reading the code |
|---|---|---|---|---|
| 100 bytes, from outside the node's PID namespace | By the restore | 4 of 4 | 0 of 4 on 0.4.0. It is a regression: such a `close` no longer counts as the opener's | etcd refuses the commit that deletes the `v` key at RELEASE, and the stop abandons the retries of `DeferRelease` |
| Up to 70,000 bytes, from there too | By the restore | 4 of 4 | 4 of 4 before that change. 0.4.0 was not run | Probably the exclusive lock, which stays until RELEASE |
| Empty, from a visible caller | Also without a restore | 4 of 4 | 4 of 4 on 0.4.0 | `markWriterClean` discards the error of its commit, so `close` succeeds while the record has an unclean writer |

**No fix was tried**, because no time was left to test one independently. The change behind the first row stays: without it, a restore silently omits the mark of a half-written file. These could be tried:

- Return the error of `markWriterClean`, so that `close` gives `ENOSPC` and the third row's mark is correct.
- Let a stop wait for its refused releases, as it does for buffered writes. It would then last until the quota is raised.
- Send releases in transactions that only delete keys, since etcd's quota refuses only those with a put.

**Test:** `TestCleanStopAtTheQuotaOfEtcdMarksNoClosedFile` is expected to fail, on real processes. It closes an empty file and a redirected output, whose `v` key also stays until RELEASE.
It showed both marks in 24 of 24 runs. It has no hidden caller, and does not check the `fsync`.
