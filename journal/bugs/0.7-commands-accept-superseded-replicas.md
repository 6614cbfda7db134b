# Commands accepted the old replicas after a recovery

- **Found by:** a model tester, from the runbook's own remark.
- **How it showed:** after `recover` on a restored store, `snapshot create` and `quota set` exited with 0 on the old replicas, where they have no effect on the volume.
- **Cause:** only the disk shows which copy is current, and these commands did not read it.
- **Fix:** `snapshot`, `quota`, `lost-writes` and `fence` compare the disk's recovery ID whenever their flags or configuration name a disk. A store that records its own restore passes, so that its snapshots can be listed before the recovery.
- **Test:** `TestRecoverySupersedesTheOriginalStore`.
- **Cost:** one read of the disk, and up to 5 s while that hangs.
- **Rejected or left open:** a host without a readable disk has no evidence: the old replicas may have been down during the recovery. Requiring the disk would stop the backup timer on such hosts, and during each disk outage. `status`, `locks`, `store backup`, `fence --force` and `fence release` do not check, because they must not wait for a hung disk. That remains as W200.
