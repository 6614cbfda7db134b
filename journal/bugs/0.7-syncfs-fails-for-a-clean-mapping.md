# `syncfs` fails after a fence that lost nothing

- **Found by:** a model tester of the fix for [`syncfs` after a loss](0.7-syncfs-hides-an-earlier-loss.md).
- **How it showed:** after a fence beside an idle writable mapping of a synced file, a later job's `sync -f` gave `EIO`.
- **Cause:** `SyncAll` reported the count of lost buffers, which includes every file that may have dirty pages.
- **Fix:** only a discarded buffer or a failed writeback fails the next `SyncAll`.
- **Wrong guess:** that the kernel reports every failed writeback to `syncfs` itself. With only discarded buffers counted, `syncfs` returned 0 on Linux 7.3 after a fence had lost a dirty page, because `AnswerWriteback` hides that error from the kernel.
- **Tests:** `TestSyncfsSucceedsAfterAFenceBesideACleanMapping`. `TestSyncfsFailsAfterAFenceBesideADirtyMapping` fails with that guess.
- **Still open:** any caller consumes the error (W243), because `FUSE_SYNCFS` names no descriptor. Repeating it while the writer is open would fail every other job's `syncfs`.
