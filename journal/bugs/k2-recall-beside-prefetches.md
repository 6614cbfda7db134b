# K2: prefetches block the recall of a dirty mapping

- **Found by:** reading the code. The independent test of the known bugs reproduced the delay, but no loss.
- **How it showed:** prefetches of a dead node's file delayed the recall of an unrelated mapping by 7 s.
- **Cause:** readahead and writeback share the kernel's background slots. The wait for queued writeback also counted 10 s as success.
- **Fix:** beyond 192 waiting fills, readahead is refused after 100 ms, and the kernel reads those pages again on demand. The wait ends when a RELEASEDIR has passed
  through the same queue. A page that arrives under a later lock is rejected, fails the writers and marks the file.
- **Test:** `TestWaitingPrefetchesDoNotBlockTheRecallOfAnotherFile`.

## What remains

A fill of one page cannot be refused, because a program may be waiting for it. If such fills hold all slots, the node does not wait for a queue that cannot advance.
On Linux 6.12 a page that writeback has queued then arrives late. The node [waits about 90 s for it](writeback-probe-timeout-loses-stores.md).
