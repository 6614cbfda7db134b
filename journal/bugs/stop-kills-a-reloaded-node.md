# systemd killed a reloaded node at its stop (fixed)

- **Found by:** the first package upgrade under a real systemd, 252 in a guest. The test passed, but systemd had logged `Supervising process 157 which is not our child`.
- **How it showed:** after a reload, `systemctl stop` returned at once. The node logged nothing, and so had no time to publish its buffers or to leave. A shutdown takes the same path.
- **Cause:** the successor was a child of the old process when that sent `MAINPID=`. systemd then calls it an alien for good, although it becomes its child moments later.
  It does not wait for an alien, so SIGKILL follows SIGTERM without `TimeoutStopSec`.
- **Fix:** a node whose parent is init starts its successor with `CLONE_PARENT`, and waits for a failed one through its pidfd. Under another parent, which would not reap a second child, nothing changes.
- **Not built:** a later `MAINPID=` has no effect, because systemd ignores an unchanged id. Sending the first one after the old process has exited is too late: that exit ends the service.
  An `ExecStop` that waits would repair only the packaged unit.
- **Tests:** `test/guest/package-test` fails at its stop without the fix; CI does not run it. `TestSuccessorIsAChildOfInitOnlyIfItsPredecessorIs` checks the parent.
