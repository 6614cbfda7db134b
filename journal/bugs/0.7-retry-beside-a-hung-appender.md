# A retry's partial output was readable beside a hung appender

- **Found by:** a tester (a model); W101. The retry opened with `O_TRUNC` and `O_APPEND`, and its node crashed.
- **Cause:** read from the code. Two appenders put the file into shared append mode, whose truncation removed the first one's entry without telling its node. That node restored the entry beside the retry's, which made a shared log.
- **Fix:** that truncation tells the writers too. A maintenance pass that finds its entry missing acts as if it had been told, so the order of the two no longer matters. A finished handle shares a log only beside an appender that has come since the truncation.
- **Test:** `TestRetryBesideAHungAppenderIsAnOutput`, `TestEntriesOfTwoAppenders`.
- **A second tester (a model)** found two more ways, both with a file that was already a shared log. An appender with only a key was not told, and a handle on the retry's own node still counted the writer that it had seen at its open. Both are fixed: `TestEntriesAfterTheTruncationOfASharedLog`. The truncation of a shared log costs one more read.
- **Remains (W101), from a third tester (a model):** a truncation on the hung appender's own node keeps that node's entry, so a retry on another node shares the log. Not attempted. It needs to finish only the idle handles that the truncating program will not use.
