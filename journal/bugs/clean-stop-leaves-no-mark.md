# A clean stop left a half-written output without a mark

- **Found by:** independent test of pipeline idioms. 0.4.0 has it too.
- **How it showed:** a node got `SIGTERM` beside `PROGRAM > tmp`. The program's last `write` failed inside `exit`, its status was 0, and `rename` published 196,608 of 200,000 bytes, or 0 of 100.
  With three such programs at each of five stops, 15 of 15 partial files could be renamed before the fix, and 0 of 15 after it.
- **Cause:** the stop published the buffers and released the locks, so nothing showed that the program had more to write.
- **Fix:** each handle records whether it has been opened or written since the last `fsync`, advisory unlock, synchronous write or `close` by its last writer. The stop gives such outputs
  the mark of a crash, and also those to which it refuses a write. A FLUSH by another process, or before the first write, can be the last close. Such a handle counts only if a marker
  request proves that the kernel has no RELEASE queued.
- **Cost:** the open, unsynced output of a daemon that was started with `> log`, even an empty one, needs `lost-writes accept` before its rotation.
- **Open:** there is no mark for a descriptor with `O_APPEND`, because `TestCleanStopPublishesEveryAcceptedWrite` requires that a log can be rotated. There is none for an existing file that is updated through `O_RDWR`,
  as by a database, nor between two programs of `{ A; B; } > tmp`, because `close` has followed the last write. `TestUnsyncedOutputWithoutTheLockIsMarkedAtTheEndOfItsNode` shows the first and the last.
  An independent test of the marks at a stop found two more cases with `O_RDWR`: a new output before its first `write`, and one that is filled only through a mapping. No fix was tried, because
  lock files and the shared memory of databases look the same. `TestCleanStopMarksOutputsThatAreOpenForReadingAndWriting` shows them and the update.
- **Tests:** `TestCleanStopMarksOnlyOpenUnsyncedOutputs`, `TestWriteDuringACleanStopMarksASyncedOutput`, `TestStopAfterTheEndOfTheConnectionMarksOnlyAnOutputWithoutAFlush`. `TestCleanStopMarksNoSQLiteFile` guards against wrong marks.
  `TestNodeSavesBufferedWritesOnATerminatingSignal` had asserted the bug. It now requires the marks of its new outputs, and none for the same writes to existing files.
