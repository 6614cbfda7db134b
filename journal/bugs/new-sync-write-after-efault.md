# An `O_SYNC` `writev` after one that `EFAULT` cut short returns before other kernels have the size

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** `sendfile` through a descriptor that was open on another node returned 0 at the new last byte, in 4 to 11% of the rounds. `pread` was correct. 0.4.0 passed 95 rounds, so it is probably a regression.
- **Cause.** The failed call leaves its `splitAppend`. A call with equal arguments inherits the remaining length, so `syncWrite` expects another piece and skips the subscribers.
- **Still open.** No fix was tried. Each later piece could wait for the subscribers, as for `mayBeComplete`. But that adds up to 1 s to each piece while a reader needs the lock, so a large
  synchronous append could reach `splitAppendTimeout` and be cut. The node cannot read the vector again, because the caller's mmap lock can wait for this file's lock.
- **Test.** The expected failure `TestSynchronousWriteAfterAShortWriteWaitsForSubscribers`.
