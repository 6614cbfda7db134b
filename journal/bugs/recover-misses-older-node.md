# `recover` does not fence a node of 0.4 that joined after the backup

- **Found by:** independent test of the operator's commands. It is the rest of [K5](k5-restore-misses-node.md).
- **How it showed:** the paused node resumed after `recover`, and overwrote files that were saved since.
- **Cause:** nodes of 0.4 and earlier write no member slot, so their fence identity is lost with the store's last commits.
- **Fix:** `recover` and `snapshot restore` refuse a volume of an older format while such a node may exist. The file fence knows that from the disk file's locks. Other
  fences refuse if the disk's stamp has a later incarnation than the store, or after any restore of format 1, until the operator passes `--assume-fenced`.
- **Test:** `TestRecoveryRefusesOlderNodesThatJoinedAfterTheBackup`, `TestFileFenceDetectsEachOtherWriter`.
- **Cost:** without the file fence, the restore of an old backup usually needs that flag.
