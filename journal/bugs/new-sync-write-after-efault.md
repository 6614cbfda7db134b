# An `O_SYNC` `writev` after one that `EFAULT` cut short returns before other kernels have the size

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** `sendfile` through a descriptor that was open on another node returned 0 at the new last byte, in 4 to 11% of the rounds. `pread` was correct. 0.4.0 passed 95 rounds, so it is probably a regression.
- **Cause.** The failed call leaves its `splitAppend`. A call with equal arguments inherits the remaining length, so `syncWrite` expects another piece and skips the subscribers.
- **Partial fix.** Each synchronous piece of known length waits for the subscribers. The original script went from 35 of 656 rounds to 0 of 947. With the wait only in later pieces,
  3 of 545 remained, probably because pieces beyond the inherited length look like a new call.
- **Cost.** One notification for each MiB of a synchronous write, if another node has the file open. It was not measured.
- **Still open.** The wait ends once another node needs the lock, because a large append could otherwise reach `splitAppendTimeout` and be cut. The node cannot read
  the vector again, because the caller's mmap lock can wait for this file's lock.
- **Tests.** `TestSynchronousWriteAfterAShortWriteWaitsForSubscribers`, and the expected failure `TestSynchronousWriteAfterAShortWriteOutlastsARefreshThatNeedsItsLock`.
