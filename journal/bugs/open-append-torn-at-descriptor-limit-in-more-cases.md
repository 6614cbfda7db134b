# Appends of 32-bit programs, and those after `EFAULT`, are torn at the descriptor limit

- **Found by** an independent test of [the fix for failed reads of `/proc`](append-torn-at-descriptor-limit.md). That fix made both cases rarer.
- **Symptom.** With a node at `RLIMIT_NOFILE` part of the time, 2 to 7 of 24 large appends of a 32-bit program had another node's record inside, and none in 0.4.0.
  So had 9 to 12 of 24 that repeated the arguments of a call that `EFAULT` had cut short, and 1 in 0.4.0. No call failed, and the file had no mark.
- **Cause,** from reading the code. `parseCall` opens `/proc/TID/auxv` for each sample of a 32-bit caller. If that fails for the first piece, a later piece counts as a new call.
  After `EFAULT`, `identifyLaterPiece` takes the next call for a continuation while the count of writes is unreadable.
- **Fix.** `retryOnResourceError` repeats the open of a thread's `syscall`, `auxv` and `io` files after `EMFILE`, `ENFILE` or `ENOMEM`, for up to 1 s.
  If `auxv` stays unreadable, `isCall32Bit` uses the thread's previous result for the same program counter. The scripts for both cases, and for a new thread per append, show no torn record.
- **Cost.** A request can wait 1 s for a descriptor. All callers share that deadline, and after it has expired none waits for 10 s, unless such an open succeeds.
- **Still open.** After a lack of over 1 s the call is unknown, as before. That affects a thread's first append, `io_submit`, an append after `EFAULT`, and a 32-bit call at a new program counter.
  The last is a regression from 0.4.0. Failing such writes was not tried.
- **Tests.** `TestCallIsKnownAfterABriefLackOfDescriptors`, `TestLastingLackOfDescriptorsDelaysOnlyTheFirstRead` and `TestAppendOfA32BitProgramStaysWholeAfterAFailedOpenOfAuxv` failed before.
  `TestPreviousABIAppliesOnlyToTheSameProgramCounter` checks the limit of the fallback. Expected to fail, on a simulated kernel: `TestAppendAfterEFAULTIsANewCallAfterAFailedOpenOfTheWriteCount`.
