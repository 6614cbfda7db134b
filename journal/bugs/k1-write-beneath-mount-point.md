# K1: programs wrote beneath the mount point during a restart

- **Found by** a review of the documents, and reproduced by the independent test of the known bugs.
- **Symptom.** Between a clean stop and the next mount, files were synced and closed in the local directory, and the new mount hid them.
- **Cause.** A stop always detached its mount.
- **Fix.** With `--keep-mount`, which the packaged unit and `up` pass, the mount stays and fails every call until the next node replaces it.
- **Test.** `TestCleanRestartNeverExposesTheUnderlyingDirectory`, with the unit's flags but without systemd.
- **Cost.** After `systemctl stop`, the mount point needs `umount`.
- **Still open.** A node that is not root must detach the dead mount before `fusermount3` can mount, which leaves a gap of one such call.
  `TestKnownBugUnprivilegedRestartExposesTheUnderlyingDirectory` is expected to fail. A stop without `--keep-mount` exposes the directory, as any unmount does.
