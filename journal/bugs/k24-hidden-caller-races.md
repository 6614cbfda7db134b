# K24: races of hidden callers

- **Found by:** the documentation of 0.4.0.
- **How it showed:** two renames of one FIFO both succeeded, and `link` failed with ENOENT.
- **Cause:** their requests have no thread id, so the node cannot pair a lookup with its call.
- **Fix:** a FIFO's target lookup gets ESTALE while its directory stays locked, and a removal's retry is [matched by name](../uncovered-calls.md#removals-without-a-thread-id).
- **Tests:** `TestRacingRenamesOfOneFile`, `TestUnlinkOfOneOfSeveralNames`, `TestDirectoryThatEscapesARenameOverItStaysUsable`.
- **Open:** `link` beside the removal of a name that is also opened (`TestRacesThatOutlastTheKernelsRetry`). The fix for that failed 348 of 777 opens.
