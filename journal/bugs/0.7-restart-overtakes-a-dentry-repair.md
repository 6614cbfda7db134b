# A failed rename returned while its target's path still ended in "(deleted)"

- **Found by:** CI on a starved host, in `TestFailedRetryOfARenameKeepsThePathOfItsTarget`.
- **Cause:** the retry of a rename unhashes its target's dentry, and a failure starts a repair, for which the caller is stopped. A retry that lasts over 1 s has already stopped its caller for a restart,
  so the second stop failed. The restarted call then returned `ENOENT` before the repair had ended.
- **Fix:** no stopped call restarts before the repairs of its thread have ended (`callControl.selectAction`).
- **Test:** `TestRestartedRetryOfARenameKeepsThePathOfItsTarget`.
