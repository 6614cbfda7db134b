# A lock holder's write that a fence failed left no mark

- **Found by:** independent test of the marks at a stop. [An attempt to avoid a wrong mark](former-holder-marks-rewritten-file.md) caused it.
- **How it showed:** jobs held unrelated `flock` locks and wrote their regions of files. Another node wrote another region, or ran `touch`. The jobs' node was then paused for 9 s, and they dropped the `EIO` of their writes. 16 of 16 files with a gap could be renamed.
- **Cause:** the mark applied only if the modification time was that of the node's cached record, which is stale after a recall.
- **Fix:** the condition is removed.
- **Cost:** the wrong mark of a rewritten file is back.
- **Test:** `TestLockHoldersRefusedWriteMarksAFileThatAnotherNodeHasChanged`.
