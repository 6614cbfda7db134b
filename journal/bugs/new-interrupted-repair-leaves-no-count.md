# The rerun of an interrupted repair did not count the usage

- **Found by:** independent test of the fix in `new-writes-before-the-count-of-a-restore.md`.
- **How it showed:** after SIGTERM between the last repair and the end of the count, the rerun of `fsck --repair` exited with 0, and `quota list` reported an incomplete count.
- **Cause:** a run counted only if it had found a violation itself.
- **Fix:** it counts whenever the stored count is incomplete, except on format 1.
- **Test:** `TestRepairWithoutViolationsCompletesTheUsage`.
