# Appends of 32-bit programs, and those after `EFAULT`, are torn at the descriptor limit

- **Found by** an independent test of [the fix for failed reads of `/proc`](append-torn-at-descriptor-limit.md). That fix made both cases rarer.
- **Symptom.** With a node at `RLIMIT_NOFILE` part of the time, 2 to 7 of 24 large appends of a 32-bit program had another node's record inside, and none in 0.4.0.
  So had 9 to 12 of 24 that repeated the arguments of a call that `EFAULT` had cut short, and 1 in 0.4.0. No call failed, and the file had no mark.
- **Cause,** from reading the code. `parseCall` opens `/proc/TID/auxv` for each sample of a 32-bit caller. If that fails for the first piece, a later piece counts as a new call.
  After `EFAULT`, `identifyLaterPiece` takes the next call for a continuation while the count of writes is unreadable.
- **Fix.** Open, and no fix was tried. The suggestion for the first case is to keep the last result of `Is32Bit` in `callFile`, for use when the open fails. The second would need the thread's `io` file to stay open.
- **Tests.** Expected to fail, on a simulated kernel: `TestAppendOfA32BitProgramStaysWholeAfterAFailedOpenOfAuxv`, `TestAppendAfterEFAULTIsANewCallAfterAFailedOpenOfTheWriteCount`.
