# K11: a stop gave up on its writes after 10 s

- **Found by** a review of the documents, and reproduced by the independent test of the known bugs.
- **Symptom.** SIGTERM during a 13 s pause of the store lost the buffered writes. Separately, stores to a mapping after the last close are lost on a full volume without an error.
- **Cause.** One timeout covered both the publication and the leave.
- **Fix.** The publication has no timeout; a second signal still ends the process. The unit allows a stop 10 minutes.
- **Test.** `TestCleanStopOutlastsAnOutageOfTheStore`.
- **Still open.** No call can report the lost stores: FUSE sends no request for a store to a filled page, and `munmap` returns no writeback error. Failing the fill instead would
  break reads of a full volume. The file is marked. `TestKnownBugFailedStoresAfterLastCloseReachNoCaller` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/reserved-holes.md) replaces what is open above.
