# A kill of the unit ended the watchdog too

- **Found by:** a model's design review; part of L14. After `systemctl kill --signal KILL`, the write of a synced descriptor failed before its file was marked.
- **Cause:** the watchdog was in the unit's cgroup.
- **Fix:** the node of the shipped unit [moves it out](../decisions/marks-before-errors.md#what-remains).
- **Test:** `TestWatchdogLeavesOnlyTheCgroupOfTheMountUnit`, and the last step of `test/guest/package-test` under systemd.
