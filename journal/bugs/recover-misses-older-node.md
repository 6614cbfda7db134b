# `recover` does not fence a node of 0.4 that joined after the backup

- **Found by:** independent test of the operator's commands. It is the rest of [K5](k5-restore-misses-node.md).
- **How it showed:** the paused node resumed after `recover`, and overwrote files that were saved since.
- **Cause:** nodes of 0.4 and earlier write no member slot, so their fence identity is lost with the store's last commits.
- **Fix:** `recover` and `snapshot restore` refuse a volume of an older format while such a node may exist.
  That is so for format 1, and if the disk's stamp has a later incarnation than the store and all slots. The file fence then decides by the disk file's locks. Other fences need `--assume-fenced`.
- **A second independent test** found that the first version passed a copied store of format 1 and a return to 0.4 after a conversion, and refused an intact store beside a fenced node. All three are fixed.
- **Test:** `TestRecoveryRefusesOlderNodesThatJoinedAfterTheBackup`, `TestFileFenceDetectsEachOtherWriter`.
- **Cost:** without the file fence, the restore of an old backup usually needs that flag.
