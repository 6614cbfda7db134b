# The watchdog stops readers of unrelated files

- **Found by:** a model tester of client processes.
- **How it showed:** during a node's pause, one job had 500 dirty mapped files. 7 and 13 of 40 processes with only an unrelated read-only descriptor stayed stopped throughout.
- **Cause:** all files shared one queue for the drop of their pages. The users of each file that waits in it are stopped, also if it only waits behind dirty files.
- **Fix:** the files without a writable handle have a drop of their own. Omitting them from the backlog would have left their old pages readable while they wait.
- **Test:** `TestWatchdogStopsNoReaderOfOtherFiles`.
- **Cost:** the two drops have separate limits on threads, so the worst case doubles, to 3,072. It needs hundreds of pending page fills of read-only files.
