# A truncation by a file's creator could miss another node's append

- **Found by** the new test of [a resumed appender](new-resumed-appender-marks-new-content.md). It was not seen on real processes.
- **Cause.** A truncation skips its wait for buffered appends while the node has the lock from the file's creation. It read that flag without the inode's mutex,
  so it could see it between the commit of the lock's release and the reply.
- **Fix.** The flag counts only under the mutex.
- **Test.** `TestRejoinedAppenderDoesNotMarkRewrittenContent`.
