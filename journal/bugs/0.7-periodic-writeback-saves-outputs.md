# The kernel's periodic writeback saved unfinished outputs

- **Found by** a model tester, on Linux 6.1 and 6.12.
- **Symptom:** within 30 s, all written bytes of an output counted as saved. After a crash, `wc -c` and `grep -q` succeeded on it.
- **Cause:** before Linux 6.18 a sync arrives as the writeback of a loop device's page, and the periodic writeback looks the same.
- **Fix:** that event still publishes everything, but saves an output only if `/proc` shows a thread in `sync` or `syncfs`. A missed caller, as in another PID namespace, costs an accept after a crash, and no data.
- **Rejected on paper:** a writeback by the node itself before the page expires. A real sync could wait for that one, and return without a save.
- **Test:** `TestOnlyARequestedSyncSavesAnOutput`. In a guest, `TestSyncfsSavesAnOutputButLeavesItUnfinished` covers the search.
- **Cost:** on those kernels, one read of `/proc` for each thread about every 30 s, while an output has unsaved bytes.
