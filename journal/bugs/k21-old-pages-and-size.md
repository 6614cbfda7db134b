# K21 and B41: a node that is paused, cut off or dead serves old pages and sizes

- **Found by:** independent tests of client histories and of the earlier known bugs.
- **How it showed:** a mapping or `sendfile` returned old data, or the old end of the file, after another node's `close`.
- **Cause:** `filemap_fault`, `filemap_splice_read` and `FIONREAD` use the cached pages and size without a request.
- **Fix:** a node that still runs drops its pages once its locks are no longer valid, seconds before they can pass on, and before a clean stop.
  A page fault then waits for the rejoin, where it used to get `SIGBUS`.
- **Tests:** `TestPartitionedNodeServesNoOldPages`, `TestCleanStopDropsPages`.
- **Cost:** after 2 s without a quorum, loads from a mapping block, and so do programs that run from the volume.

## What remains

No server can fix a paused or dead node: `fuse_abort_conn` changes neither the pages nor the size, and a paused machine pauses any watchdog.
The old size also stays on a node that is cut off. Raising it would make `FIONREAD` report a size that the file never had. `TestKernelOfADeadNodeServesNoOldState` shows both.
