# `syncfs` succeeds after a loss

- **Found by:** a model, while it examined why no call reports a failed publication of the stores to a mapping that has outlasted its descriptor.
- **How it showed:** a program stored to a mapping and unmapped it. Its node was fenced before the publication. A later `syncfs` returned 0. A buffered `write` behaved the same.
- **Cause:** `SyncAll` failed only for a loss during its own run.
- **Fix:** it fails once for any loss since its last run, as on a local file system. The kernel keeps that error for the next `syncfs` if its periodic writeback gets it first. The state survives a reload.
- **Wrong guess:** the first test fenced the node while the page was still dirty, and passed on 0.6.0. The kernel then sees the failed writeback, and reports that itself.
- **Test:** `TestSyncfsReportsAnEarlierLossOnce`.
- **What remains:** `munmap` cannot fail, and the first `syncfs` of any program consumes the error. The file's mark is the lasting report.
