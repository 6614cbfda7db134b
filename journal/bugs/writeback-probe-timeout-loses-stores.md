# Before Linux 6.16, a timeout of the writeback probe loses mapped stores

- **Found by:** reading the code, during the fix of [the late writeback](new-late-writeback-beside-a-close.md). It was then reproduced on real mounts on Linux 6.12.
- **How it showed:** prefetches of single pages waited for another node, and held all of the kernel's background slots. The writeback of another file was queued behind them.
  A third node read that file without the stores, and the writer's `fsync` gave `EIO`.
- **Cause:** after the probe's timeout of 5 s, a drop of pages was repeated only if a truncation was running. Otherwise the node released the lock, and rejected the late pages.
- **Fix:** the node keeps the lock and extends the recall's deadline. It probes up to six times, with delays of 2 to 32 s, and admits fills in between. The delay doubles because each probe leaves about 12 threads blocked.
- **Cost:** such a recall or unlock can take about 90 s, of which up to 32 s can follow the writeback. A deadlock of a node that is not root in its lookup of the file lasts that long too, instead of 5 s.
- **Still open:** after the sixth timeout the late pages are rejected, with `EIO` and a mark. The fills in the slots can be waiting for a node that waits for this recall, so an unbounded wait could deadlock.
- **Tests:** `TestStoresSurviveATimeoutOfTheWritebackProbe` fails without the fix, and so does `TestWritebackBehindWaitingPrefetchesKeepsItsStores` on Linux 6.12. `TestDeadlockedWritebackEndsWithoutAFence` covers the limit.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
