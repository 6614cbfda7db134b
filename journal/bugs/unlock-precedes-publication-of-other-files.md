# An advisory lock passed to another node before its holder's writes to other files

- **Found by:** an independent test of pipelines in plain use.
- **How it showed:** 90 jobs on three nodes incremented a counter under `lockf` on another file, and exited without `fclose`. The counter ended at 80 to 84.
  After SIGTERM to a SQLite writer with `synchronous=OFF` and 100 open outputs, waiting readers missed its journal and kept uncommitted rows, in 12 of 12 rounds. 0.4.0 has it too.
- **Cause:** an unlock published only the locked file, and a read on another node recalls no buffered write. An exit closes descriptors in ascending order,
  so the lock ended before the FLUSH of the later files. An explicit unlock or a downgrade beside an open file had the same gap.
- **Fix:** `publishOtherFiles` precedes every unlock, downgrade and `flock` conversion, also of a shared lock. It publishes buffers and shared appends, and waits for the readers' kernels.
  For a process's `fcntl` lock it selects that process's files. No request shows which processes share a `flock` or OFD lock, so its end publishes all of the node's files.
  The two scripts then gave 90 of 90, and 0 of 12.
- **If the publication fails:** the file is marked before the lock ends, and the unlock or `close` returns the error. The next holder's `fsync` or `rename` of that file fails.
  Its lock request and its reads succeed, as after the holder's crash, because a database's recovery needs both.
- **Cost:** an unlock waits for those publications, and so for the fence of a dead node that has one of the files open.
- **Test:** `TestEndOfALockPublishesWritesToOtherFiles`, `TestUnlockReportsOnlyTheLostWritesOfItsHolder`.
