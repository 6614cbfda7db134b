# A repair of a volume of format 1 left a usage that nobody maintained

- **Found by:** independent test of the fix in `new-writes-before-the-count-of-a-restore.md`, which caused it.
- **How it showed:** after a repair, 0.3 wrote 300 MiB, and then the volume was upgraded. `quota list` omitted those files, `fallocate` overcommitted the volume, and accepted writes were discarded.
- **Cause:** the repair stored a complete count whatever the format, but nodes of format 1 log no changes of the usage.
- **Fix:** on format 1, the repair leaves the count to the first node after the upgrade, as before.
- **Test:** `TestRepairLeavesTheUsageOfFormat1Uncounted`.
