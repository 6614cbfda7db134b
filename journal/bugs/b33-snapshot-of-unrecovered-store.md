# B33: the timer took a snapshot of an unrecovered store

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** The newest snapshot, which the runbook says to restore, had damaged files.
- **Cause.** Only commands with the disk checked for a restore.
- **Fix.** Every change by a command commits through `meta.VolumeState`, which refuses a store whose restore key is newer than the volume record. `fsck` and `scrub` print their report, and then fail.
- **Test.** `TestRestoredStoreRefusesChangesUntilRecover`.
- **Cost and limits.** A restored etcd has no such key, so only commands with the disk detect it.
