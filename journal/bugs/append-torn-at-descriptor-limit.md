# A large append is torn when the node briefly has no free descriptor

- **Found by** an independent test of the fix for writes that `EFAULT` cuts short. It is a regression of b48c549, which no release has.
- **Symptom.** With a node at `RLIMIT_NOFILE` half of the time, 16 to 20 of its 40 appends of 8 MiB had another node's record inside. No call failed, and the file had no mark.
- **Cause.** The id of a split call included the thread's count of writes, or its absence after a failed read of `/proc`. Another id counted as the end of the call, so the node released the lock.
- **Fix.** `identifyLaterPiece` takes a piece for another call only if known values differ. That also covers a failed read of a later piece's `write`, `writev` or `pwrite` arguments. The original script has no torn record in 3 runs.
- **Cost.** While the count is unreadable, a call with equal arguments after `EFAULT` counts as a continuation, as on a kernel without `CONFIG_TASK_IO_ACCOUNTING`.
- **Still open.** If the arguments are unreadable for the first piece and readable for a later one, that one counts as a new call. This needs a thread whose `/proc/TID/syscall` the node does not have open yet.
  With a new thread for each append, 2 of 40 records were torn, and 6 of 40 in 0.4.0. The node cannot tell such a piece from the start of the thread's next call, so it now [repeats the read](open-append-torn-at-descriptor-limit-in-more-cases.md), which leaves only a lack of over 1 s.
  From reading the code, the same holds for any piece of an `io_submit`. A later test found [two more cases](open-append-torn-at-descriptor-limit-in-more-cases.md).
- **Tests.** `TestAppendStaysWholeAfterAFailedReadOfProc` failed before. `TestChangedWriteCountEndsAnAppend` checks the converse. Expected to fail: `TestAppendStaysWholeAfterAFailedReadOfItsFirstCall`.
