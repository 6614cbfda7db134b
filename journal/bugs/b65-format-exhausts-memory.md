# B65: `format --force` exhausts the replicas' memory

- **Found by:** independent test of the key store.
- **How it showed:** with 3 million files, a replica passed 3 GiB and blocked all volumes.
- **Cause:** one transaction deleted the whole volume, and the store holds each deleted key in memory under its lock.
- **Fix:** `eraseVolume` deletes the volume record first, and then pages of 1,024 keys, each only while no volume of that name exists. An interrupted
  format can be repeated. A limit in the store was rejected: nodes delete ranges without knowing their size, and would fail for good. So one huge
  `etcdctl del --prefix` still has this cost.
- **Failed attempt:** pages alone reached 3,395 MiB with 6 million files, because only log bytes started checkpoints. The tombstones of range deletions
  now count too, and the peak was 2,113 MiB (one run each, on one replica).
- **Test:** `TestFormatErasesALargeVolumeInPages`, `TestRangeDeletionReportsItsTombstones`.
