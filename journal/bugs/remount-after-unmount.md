# `leasefs mount` right after `umount` failed on the metrics address

- **Found by:** the independent test of unmounts and lock records. The race is old (1 of 15 runs on 0.4.0); 78c6eaf made it certain after a mapped write.
- **How it showed:** with a fixed `--metrics-listen`, the new node exited with `bind: address already in use`, and the mount point stayed a local directory.
- **Cause:** `umount` returns before the node exits, and the connection hold keeps the node for up to 0.1 s longer.
- **Fix:** `monitoring.Start` retries `EADDRINUSE` for 10 s. An earlier release of the hold would only narrow the race.
- **Test:** `TestMountWaitsForMetricsAddressOfUnmountedNode`. The original script mounts in 25 of 25 runs, and in 0 of 25 without the fix.
- **Cost:** a node or replica whose metrics address another program uses fails after 10 s instead of at once.
