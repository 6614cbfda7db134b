# B45 and K27: large writes are cut short or interleave

- **Found by:** independent tests of file contents and of the known bugs.
- **How it showed:** an `O_SYNC` append of 2 MiB returned half its length after 5 s. So did an append whose page fault waited for a dead node. Two nodes' `pwrite`s of 32 MiB mixed in 11 of 30 files.
- **Cause:** the kernel sends such a call in pieces. Only appends kept the lock between them, and only for 5 s. A synchronous piece waited for a subscriber whose refresh needed that lock.
- **Fix:** every split write keeps the lock. A release waits until the kernel's lock of the file shows the end of the call, for up to 20 s. Only the last piece waits for the subscribers.
  The `O_DIRECT` writes of one node stopped mixing with the removal of `FOPEN_PARALLEL_DIRECT_WRITES`.
- **Tests:** `TestSynchronousLargeAppendBesideSharedAppends`, `TestOverlappingLargeWritesDoNotInterleave`, `TestAppendThatWaitsForADeadNodeStaysWhole`.
- **Cost:** a write of 256 bytes or more reads `/proc` once. A recall waits for a whole call. If the call's length is unknown, each synchronous piece [waits for the subscribers](new-synchronous-append-skips-readers.md).
- **Limits:** after 20 s the call is a short write, because its page fault can be waiting for the node that waits for the lock. An overwrite from over 256 small buffers by io_uring, `io_submit` or a hidden caller can still interleave, which the second test expects.
