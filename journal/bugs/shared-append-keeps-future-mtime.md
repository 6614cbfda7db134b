# A shared append left a future mtime unchanged

- **Found by:** a lead from an independent test of pipelines in plain use.
- **How it showed:** after a file's mtime was set to the future, another node's append in shared append mode did not change it. It was reproduced only in the test below.
- **Cause:** `stat`, the compaction, snapshots and `info` each took the maximum of the mtime and the append's time.
- **Fix:** all use `Append.AdvanceTimes`, which replaces an mtime that is later than the ctime. Setting the mtime ends shared append mode, so each append record is newer than that change.
- **Test:** `TestSharedAppendReplacesAFutureModifyTime`.
