# B12: a removed replica takes the member ID of its replacement

- **Found by:** independent test of the key store.
- **How it showed:** the old machine of a replaced replica booted, acknowledged writes as its replacement, and 20 of 20 synced files were gone after
  one more failure.
- **Cause:** a replica found its member by name if its address was not listed, and each hello redirected that member's link.
- **Fix:** the file `identity` binds a data directory to a member ID. An empty directory matches by address only. A directory changes its owner only
  to a learner that was added at its address and has never run. A directory of 0.4.0 or earlier gets its owner from its own member list; a match by
  name is never trusted at once, and waits while the recorded address answers. A process of 0.4.0 or earlier cannot move a member that has an epoch
  (see [K12](k12-rollback-across-runtime-directories.md)).
- **Test:** `TestRemovedReplicaCannotActAsItsReplacement`, `TestSecondReplicaWithTheSameNameWaits`.
- **Cost:** An empty replica at a new address now needs `member add`.
- **Zeros in `identity`** after one simulated power loss: see [the stale loop device](test-image-damaged-by-stale-loop-device.md).
