# `syncfs` returns before mapped stores are saved

- **Found by:** a model tester, on Linux 6.12.
- **How it showed:** a job stored to 2,048 pages and called `syncfs`. After its node was killed, another node read 1,661 to 1,766 of the stores.
- **Cause:** before Linux 6.16, the kernel ends a page's writeback once it has copied the page. The request of the sync page uses another connection, and overtook the queued writes.
- **Fix:** `SyncAll` first waits for the kernel's queue of each file that may have dirty pages, with the probe that a recall uses. It repeats a probe that times out, and fails after 30 refused ones.
- **Tests:** `TestSyncAllSavesTheWritebackThatItOvertakes`, and `TestSyncfsSavesMappedStores`, which needs such a kernel to fail.
- **Cost:** on those kernels, one probe for each writably mapped file in each `syncfs`.
