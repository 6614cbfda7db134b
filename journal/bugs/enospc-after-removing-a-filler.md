# ENOSPC right after the removal of a file that had filled the volume

- **Found by:** two of three full test runs, in `TestSnapshotHoldsExactlyItsBlocks`. Alone, it passed 242 runs.
- **How it showed:** on a 16 MiB volume of which snapshots hold 5, a file was written until `ENOSPC`, closed and removed. The next write, of 10 MiB, got `ENOSPC`.
- **Cause:** the test. A child that a parallel test forks inherits the filler's descriptor. Its `execve` blocks in the close of any file whose write waits for space, and keeps all its files open
  until then. So the error was correct. With six copies of the test and a fork every 200 ms, 11 of 24 runs failed, and 1 of 24 without the added forks. The node logs that were
  inspected had FLUSH requests of other processes, but no RELEASE of the filler before the error. With the added forks and `dd` as the writer, 0 of 24 failed.
- **Fix of the test:** `dd` writes the filler, after the space of the earlier files is free. The later write must succeed again.
- **A second cause, in the node:** a write took every pin that outlasted `unpinTimeout` (0.7 s) for an open file, although a slow close or a slow commit keeps the pin for longer.
  Now the node's own pin counts only until the close of its last handle has ended; a wait for that close [was undone](close-of-locked-orphan-stalls-enospc.md). Another member's pin counts only once that member's read horizon has passed the start of the wait.
  On real mounts, a write got `ENOSPC` if the other node was paused for 2.5 s right after its `close`. It now succeeds.
- **Cost:** on a full volume, a write waits for a dead node that has an unlinked file open, until its fence.
- **Still open:** a write does not wait for a running close, and the store does not show that of another node. If that takes over 0.7 s while its horizon advances, the write gets `ENOSPC`. A hold on the horizon for the
  duration of the close would deadlock with a close that waits for space.
- **Tests:** `TestWriteWaitsForTheDelayedUnpinOfAnotherNode` and `TestOpenOrphanDelaysENOSPCOnlyBriefly`. Expected to fail: `TestWriteWaitsForASlowCloseOfAnOrphan` and `TestWriteWaitsForASlowCloseOnAnotherNode`.
