# An `O_SYNC` `writev` after one that `EFAULT` cut short returns before other kernels have the size

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** `sendfile` through a descriptor that was open on another node returned 0 at the new last byte, in 4 to 11% of the rounds. `pread` was correct. 0.4.0 passed 95 rounds, so it is probably a regression.
- **Cause.** The failed call leaves its `splitAppend`. A call with equal arguments inherits the remaining length, so `syncWrite` expects another piece and skips the subscribers.
- **Failed attempt.** Commit c538f25 made each synchronous piece wait for the subscribers, and the original script went from 35 of 656 rounds to 0 of 947. An independent test of that fix
  showed that an 8 MiB append then waits 7 s after its first MiB for a dead reader. A SIGTERM or a stop in that time left a partial record without a mark, in 9 of 9 runs. That is worse, so it was undone.
- **Still open.** The node cannot read the vector again, because the caller's mmap lock can wait for this file's lock.
- **Test.** The expected failure `TestSynchronousWriteAfterAShortWriteWaitsForSubscribers`.
