# A crash marked an empty file whose `close` had returned

- **Found by:** independent test of task directories beside a leader failure.
- **How it showed:** a program created `_SUCCESS` and closed it, and its node died 0.1 s later, during an election. The file was listed as `writer-died`,
  and the rename of its directory gave `EIO`, in 3 of 3 rounds.
- **Cause:** a `close` without buffered writes committed nothing. The lock of the create stayed in the record until the kernel's asynchronous RELEASE.
  The same held after `fallocate`, and for the `fsync` of a new or truncated empty file, as a second independent test showed.
- **Fix:** `close` and `fsync` of a writable descriptor end with `markWriterClean`. It sets `WriterIsClean`, and keeps the lock.
- **First attempt:** the `close` released the lock. The write after a shell's `>` then waited for a dead node's children lock, which `TestCreatesAndReadsDoNotWaitForDeadChildrenLock` showed in CI.
- **Changed harness:** the tests of starved callers forked their busy loop while they held back a commit, and the child's FLUSH now waits for that. A shell that starts before any file is open forks it instead.
- **Test:** `TestDeathMarksNoFileThatWasClosedOrSyncedWithoutAWrite`.
- **Cost:** the `close` of an empty file takes one more commit. A `close` of a duplicate before the first write, as by a shell's `>`, adds two commits.
