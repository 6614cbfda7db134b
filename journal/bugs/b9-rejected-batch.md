# B9: one invalid operation failed its whole batch

- **Found by:** the independent test of names and attributes.
- **How it showed:** beside `touch .` in a removed directory, 82 of 2,404 files of another user failed, and 28 of 923 locks leaked.
- **Cause:** the change was planned from the remembered record, so it put and deleted the directory's time key. The store rejects such a
  transaction before it tests a condition, and the lane passed that error to every operation.
- **Fix:** an edit of a removed directory fails before its commit. After any rejection other than a full store, the lane sends each operation alone.
- **Tests:** `TestRejectedOperationFailsAlone`, `TestTouchOfRemovedDirectoryFailsNoOtherCall`. Both scripts pass.
- **Cost:** one transaction for each operation of a rejected batch.
