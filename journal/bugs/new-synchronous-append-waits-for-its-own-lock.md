# A synchronous append of unknown length stalls for 20 s

- **Found by:** the independent test of [the fix that made it wait](new-synchronous-append-skips-readers.md), which had introduced it.
- **How it showed:** beside another node's plain appends, such a call took 20 s in nearly every round, and a large one was then short.
- **Cause:** it kept the lock while it waited for an acknowledgement. A node with only write-only descriptors published its appends before it acknowledged, for which it needed that lock.
  A refresh can also wait for a page whose fill needs the lock, which `sendfile`, `fchmod` and appends on one node showed in every run.
- **Fix:** the first node reads the record without the publication. For the second cycle, a piece keeps the lock from others for only 1 s. If it does not fill its request, it then releases the lock, and still
  waits for the acknowledgement. A full piece keeps the lock, and leaves the wait to its successor.
- **Tests:** `TestWriteOnlyOpenerAcknowledgesWhileItsAppendsWaitForTheLock`, `TestSynchronousPieceOutlastsARefreshThatNeedsItsLock`.
- **Cost:** the second cycle stalls for 1 s. If another node then writes, an append from over 256 small buffers is short.
- **Failed attempt:** full pieces also waited without a limit. That cycle then took 20 s and tore the record, in 2 of 2 rounds.
  Releasing the lock alone made the next append of an `io_submit` batch look like an interrupted continuation, which gave `EINTR` in 11 of 12 rounds. So the node takes the lock again
  before its reply, and raises the kernel's size if the file has grown (`TestAppendAfterAPieceThatGaveUpItsLockIsNoContinuation`).
- **A slow reader:** a call that ends with a full piece has no successor, so after that second it returned without the acknowledgement. A full piece now stops waiting only for a subscriber that has queued
  for the lock, or after the recall has waited for 11 s. `TestSynchronousAppendThatEndsWithAFullPieceWaitsForASlowReader` failed before. The cost is that other nodes wait that long for the lock.
- **Open:** in those two cases the call still returns early, as `TestSynchronousPieceOutlastsARefreshThatNeedsItsLock` shows for the first. No request tells that a full piece is the last, so a release would tear
  longer calls. The subscriber cannot acknowledge without its fill either: above an unconfirmed reply's size, its kernel could zero mapped pages.
