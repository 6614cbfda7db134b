# A recall beside a local truncation loses mapped stores on Linux 6.12

- **Found by:** a run of the page cache tests on Linux 6.12.124.
- **How it showed:** without a fault, writes and `fsync` gave `EIO`, and the file was marked for lost writes.
- **Cause:** that kernel counts a page as clean once its writeback is queued, and a truncation suspends that queue. The node released the lock, and then rejected the page.
- **Fix** (`vfs/truncation_wait.go`): a release waits for a running truncation and its reply, and then for writeback again.
- **Test:** `TestTruncationsBesideSharedAppendsAndStores` under `test/guest/go-test`, where it failed in its only run without the fix.
- **Cost:** a recall of pages waits for a local truncation, for up to 1.1 s.
- **Later:** with that fix the test still failed in 1 of 15 runs on Linux 6.12. After [the probe of the queue](new-late-writeback-beside-a-close.md) it passed 23 of 23, and it no longer accepts the loss.
