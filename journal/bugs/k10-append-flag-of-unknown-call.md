# K10: `RWF_APPEND` overwrites another node's append

- **Found by:** independent test of the known bugs.
- **How it showed:** with a reused io_uring entry, 35 of 40 appends overwrote a closed one, and 35 of 40 pairs of writes at offset -1 overlapped. Hidden callers lost data alike.
- **Cause:** a WRITE lacks its call's flags. If the node found no queue entry, it took the offset as meant, although that of an append is the kernel's old size.
- **Fix:** a write of an unknown call at the kernel's size succeeds only if that is the file's size. Otherwise the node refreshes the kernel and returns `EAGAIN` for io_uring, or `EINTR`.
  It reads the kernel's size before it waits for the lock. A repeated offset that no entry explains gets `ESPIPE` unless the descriptor's position differs.
  Every io_uring append of 256 bytes or more keeps the lock until its call ends, because it may be a piece of a vector.
- **Tests:** `TestRingWritesWithOverwrittenEntries`, `TestAppendFlagKeepsRemoteAppends`, and `TestAppendFlagsOfA32BitProgram` for the earlier fix of 32-bit programs.
- **Cost:** a hidden caller's or io_uring's ordinary write at exactly the old size fails once after another node has changed the size. Those io_uring appends no longer use shared append mode.
- **Open:** `RWF_NOAPPEND` of an unknown call is ignored (expected failure in the first test). From reading, a refresh that the kernel applies between the start of a write and the node's read of its size
  still hides the append. Refusing every recently replaced size was rejected, because it fails ordinary overwrites of a database's newest page.
- **Failed attempt:** refusing an unknown call on an `O_APPEND` descriptor whose offset is not the kernel's size catches `RWF_NOAPPEND`. It also refuses ordinary appends,
  because a refresh changes that size while they run: `TestAsynchronousAppendsStayWhole` failed in 3 of 4 cases.
