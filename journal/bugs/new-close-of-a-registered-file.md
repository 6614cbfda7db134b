# The close of a file in an io_uring file table returned before the publication

- **Found by:** independent test of clients. Also in e4d441f.
- **Symptom:** after `IORING_OP_CLOSE` of a direct descriptor, another node saw the old size in 38 to 46 of 50 calls. No fault.
- **Cause:** the kernel sends no FLUSH for such a file, and sends its RELEASE after the completion.
- **Fix:** `mayCloseWithoutFlush` makes an io_uring write synchronous if its process has no writable descriptor of the file, or a ring has a write to a registered file.
- **Failed attempt:** remembering an ordinary write for the whole handle missed a later write of a worker. It is remembered for one thread, until the next FLUSH.
- **Corrected after an independent test of the fix:** a read-only descriptor counted as a coming FLUSH (`TestCloseOfARegisteredFileBesideAReaderPublishesAnOverwrittenEntry`),
  and the pages of a core dump counted as io_uring writes, which took 42 s for 71 MB (`TestCoreDumpIsNotWrittenSynchronously`).
- **Cost:** such a write takes a commit. The first write of a thread reads its system call from `/proc`.
- **Test:** `TestCloseOfARegisteredFilePublishesItsWrites`: 3 of 3 runs failed before. The original script then gave 0 of 50.
- **Open:** a request from outside the node's PID namespace names no thread, so nothing distinguishes it from `write`. Only making every write of such callers synchronous would cover it. That was not built.
  If a visible caller also has a writable descriptor and has overwritten the queue entry, only the close of that descriptor waits.
