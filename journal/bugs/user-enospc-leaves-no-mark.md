# The `ENOSPC` of root's reserve neither fails the descriptor nor marks the file

- **Found by** an independent test of full volumes.
- **Symptom.** A user other than root writes until `ENOSPC`. `close` and `rename` then succeed, so a program that leaves its last write to `exit` publishes a partial file.
  A local file system does the same, and no accepted write is lost. But a full volume is promised to fail every later call, and root's file is marked.
- **Cause.** The reserve is enforced like a quota, by `admitWrite`, which returns before `reportIfFull`. For `EDQUOT`, a usable descriptor is the promised behavior.
- **Tried.** Passing that error through `reportIfFull` failed 10 tests of the reserve and of preallocations. They require that `fsync` through the same descriptor succeeds after the refusal.
  A failed descriptor also could not write to its preallocated ranges, which are promised never to give `ENOSPC`. A fix must reconcile these promises.
- **Fix.** The descriptor stays usable. The `close` by the writing process marks the file if the refused write is the descriptor's last change, and the descriptor has created or truncated
  the file, is write-only and has no `O_APPEND`. A process that repeats the write before it closes any duplicate of the descriptor gets no mark. Checked on real mounts with `head`, a program that retries, and SQLite.
- **Cost.** As for root's files, a partial output that is completed through a later descriptor keeps its mark.
- **Still open.** Other descriptors leave no mark. A database handles the error, and a mark would fail the `fsync` of its other descriptors.
- **Tests.** `TestWriteThatTheReserveRefusesMarksAWriteOnlyOutput`. Expected to fail: `TestWriteThatTheReserveRefusesMarksTheFile`. See also [the false mark](open-repeated-write-is-marked.md) that this fix has introduced.
