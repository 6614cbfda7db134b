# Before Linux 6.16, repeated writeback probes accumulate blocked threads

- **Found by:** independent test of the stop and the writeback probe, on Linux 6.12. [The repetition of the probe](writeback-probe-timeout-loses-stores.md) made it worse.
- **How it showed:** each of two nodes had 1,500 waiting prefetches of the other's mapped file, and queued writeback of its own. A third node read 20 files of the first. No read had returned after 30 s, and that node had 119, 487 and 946 threads at 0, 15 and 30 s. Before the repetition, the reads ended after 5.7 s, with old data.
- **Cause:** each probe of `WaitForSuspendedWriteback` that times out leaves about 12 threads blocked in the kernel. A file gets six probes while its lock is kept, and nothing limits the files or the threads.
- **Extrapolated, not observed:** about 140 files reach the Go runtime's limit of 10,000 threads, which ends the node. A lower `TasksMax` ends it earlier. With one probe for each file, that took about 400.
- **Fix:** the probes of a node share [one limiter](../decisions/bounded-background-work.md). A probe that gets no slot counts as a timeout. The stall itself remains.
- **Test:** `TestBlockedWritebackProbesStayBelowTheThreadLimit` in `internal/fusefs`, with simulated probes. It replaces an expected failure that assumed 12 threads for each timeout.
