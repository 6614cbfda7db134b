# The kernel failed a write with the error of an earlier writeback

- **Found by** a model tester.
- **Symptom:** after a fence had discarded a mapped store, the first `write` of a later program gave `EIO`. `mv` delivered 1,975 of 3,000 lines.
- **Cause:** the kernel keeps the error of a writeback in the inode. The next direct read or write of any descriptor returns it without a request, so nothing could mark the file.
- **Fix:** a writeback whose error has failed the writable handles is acknowledged. Those handles report the loss, and the file has its mark.
- **Test:** `TestDiscardedStoreFailsNoWriteOfALaterOutput`.
- **Cost:** none.
