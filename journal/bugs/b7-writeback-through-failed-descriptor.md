# B7: a store is lost through another process's failed descriptor

- **Found by:** the independent test of client histories.
- **How it showed:** after a fence, a store through a new descriptor was lost, although its `close` succeeded. The file had no mark.
- **Cause:** the kernel writes a page back through any writable descriptor that has mapped the file, and the node returned that descriptor's old failure.
- **Fix:** that failure applies only if every writable descriptor has failed. A page that is rejected as stale marks the file.
- **Test:** `TestWritebackThroughAFailedHandleSavesTheStoresOfAnother`.
