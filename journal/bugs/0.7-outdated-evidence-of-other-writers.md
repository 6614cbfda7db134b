# Three marks depended on outdated evidence about other handles

Two model testers found them. `TestOnlyTheWriterFinishesItsFile` has a case for each. No fix has a cost.

| Symptom | Cause | Fix |
|---|---|---|
| The partial output of a job's retry with `O_TRUNC` and `O_APPEND` was readable | Its open had seen the entry of the dead first attempt, so it stayed a shared log after the truncation | A truncation to 0 clears `hasSeenOtherWriter` |
| A rewritten log gave `EIO` once the job of a dead appender exited | That handle asked for the mark of an output, which only `IsSharedLog` lowered, and the rewrite had cleared that | The exposure of a handle that has seen another writer is that of an update. The rename still fails (E101) |
| A leaked descriptor from `mkstemp` made 20 published results unreadable after a crash | The creating handle stayed unfinished without a write | A rename after the last close of another handle that has written finishes it, until its own first write |
