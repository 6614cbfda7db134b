# A resumed appender marked a file that had been rewritten

- **Found by** an independent test of shared appends under faults.
- **Symptom.** A node paused with a buffered append, and another truncated and rewrote the file. After the first had rejoined, `rename` gave EIO.
- **Cause.** The rejoined node stored its loss again, although its appender key had already become a mark, which the truncation had cleared.
- **Fix.** A later incarnation only refines the mark that the key has left, as it does for a lost exclusive lock.
- **Test.** `TestRejoinedAppenderDoesNotMarkRewrittenContent`.
