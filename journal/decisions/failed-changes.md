Status: built. A write, truncation or page fault that fails marks its file, unless this page has an exception for it.

# One exit for failed changes

## Problem

In 0.6.0 each path decided for itself whether to tell package `completeness`, and each listed the errors that count. Model testers found nine ways to
deliver a gap with `JOB > tmp && mv tmp out`: `EINTR`, `EDQUOT`, `ENOSPC` from a compaction or for root, four device errnos, and a handle that had failed earlier.

## Rule

`fusefs.Server.reportFailure` sees the status of every failed request, so it classifies what the program gets and not a Go error. `vfs.Handle.reportFailedWrite`
is the exit of `Write`. It exists too because only `vfs` can fail the handle, and because a write that is acknowledged early has no status. Both use `vfs.GetErrno`.

| Failure | Handle | Mark |
|---|---|---|
| `EIO`; `ENOSPC` that no limit has caused | Fails, except for `EIO` from a synchronous write | At once |
| `EDQUOT` | Usable | At once, as an update, so every byte stays readable. Another write with other data, or the writer's close, makes it the mark of an output, unless the process holds an `fcntl` lock. The close of an output or new file fails |
| The reserve, and any errno that this table lacks | Usable | At once. The close of an output or new file fails too |
| A write with `EINTR`, `EAGAIN`, `EOPNOTSUPP` or `EFAULT`; any `ftruncate` | Usable, and no `fsync` finishes it | At the writer's close, unless the same change was sent again |
| A page fault | Usable | At the close, if the handle is unfinished |
| A call through a handle that failed while it was finished | Failed | At the first such call |

A handled signal no longer ends a write. As on ext4, only a fatal one does.

## Exceptions

| Case | Why nothing is missing |
|---|---|
| `EINTR` for a thread that a signal ends, or a killed lock holder | No program sees the result. The history equals one in which the signal preceded the call |
| The kernel's truncation after a failed asynchronous write | No program has asked for it |
| `EFBIG` | The offset exceeds 4 EiB, so no version of the file can have that change |
| Refused readahead, a refused splice | No program waits for the first, and the second reads |
| `fallocate` | Programs use it as a hint, and glibc falls back on writes. **No proof** for a punched hole whose error is ignored |
| A repeated change | Same size, or the same first 64 bytes. **No proof** for uniform data, which only these rare errnos meet |
| A database: a readable handle that is no output and has requested a lock, or a SQLite journal | **No proof.** SQLite rolls back after `EDQUOT`, and its file is consistent. A mark would refuse the rename of each directory above it for good |

## What failed

- **A mark at the close, as 0.6.0 had for the reserve.** `write`, `fsync`, `rename`, `close` publishes the file first, and so does a crash after the `fsync`.
- **An immediate mark for every errno.** Four tests of invalid calls failed: after `EFAULT` or `EFBIG` they read the file through the open descriptor or on another node.
- **An immediate mark for `ftruncate`.** `TestChangeAfterFailedPublication` hung. Retained writes had failed the truncation, its reply waited for the mark, and the mark for those writes.
- **A mark at the close after `EFBIG`.** The simulation writes at the greatest size and requires that the close succeeds: 23 of 563 seeds failed.
- **A failing close for updates.** Rejected on paper: PostgreSQL extends files through `O_RDWR` without a lock, and takes a failed close for lost data. The mark of an update leaves every byte readable.
- **Withdrawal of a refusal by a repetition (E26).** Rejected on paper: a program that prints equal buffers at a quota would pass.

- **The history checker** expected no mark after `EDQUOT`, and that was noticed only after the commit.
  It also showed that the close gave `EIO` in place of `EDQUOT`, because `errors.Join` had wrapped the errno.

- **The mark of an output at the first `EDQUOT`.** A model tester showed that LevelDB then ignored the `EIO` of its log, and deleted 16,034 rows. Redis did not start, and a refused `>>` failed the readers of a saved table.
  A program that stops at the error has left no gap, so only its rename failed then. That passed a file whose last write was refused, so [its close now raises the mark](../bugs/0.7-output-cut-short-by-a-quota.md), except in those three cases.
- **A second mark at the close.** It undid an accept and a `copytruncate`.

## Cost

A refused write costs one more commit. A write that waits for a quorum or a disk delays its program's signal handlers, and `SIGSTOP`, until it ends.
A program that repeats a write after `EDQUOT` now gets E26 too.
