# An `O_SYNC` `writev` after one that `EFAULT` cut short returns before other kernels have the size

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** `sendfile` through a descriptor that was open on another node returned 0 at the new last byte, in 4 to 11% of the rounds. `pread` was correct. 0.4.0 passed 95 rounds, so it is probably a regression.
- **Cause.** The failed call leaves its `splitAppend`. A call with equal arguments inherits the remaining length, so `syncWrite` expects another piece and skips the subscribers.
- **Failed attempt.** Commit c538f25 made each synchronous piece wait for the subscribers, and the original script went from 35 of 656 rounds to 0 of 947. An independent test of that fix
  showed that an 8 MiB append then waits 7 s after its first MiB for a dead reader. A SIGTERM or a stop in that time left a partial record without a mark, in 9 of 9 runs. That is worse, so it was undone.
- **Fix.** The id of a split call includes its thread's count of completed writes (`syscw` in `/proc/TID/task/TID/io`), so the next call has another id. The vector is not read again, because the caller's
  mmap lock can wait for this file's lock. The original script went from 4 of 156 rounds to 0 of 350.
- **Cost.** One more read of `/proc` for each piece of a split write. A kernel without `CONFIG_TASK_IO_ACCOUNTING` keeps the old behavior.
- **Still open.** The call that `EFAULT` cuts short itself returns before other kernels have the size, which 0.4.0 did not. Only a wait after each piece could cover it, which is the failed attempt.
- **Tests.** `TestSynchronousWriteAfterAShortWriteWaitsForSubscribers` failed before. `TestShortSynchronousWriteWaitsForSubscribers` is expected to fail.
