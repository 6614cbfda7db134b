# B14: a damaged table is copied to followers and backups

- **Found by:** independent test of the key store.
- **How it showed:** one flipped bit on the leader replaced both followers' intact states, and `store backup` succeeded with a file that could not be
  restored.
- **Cause:** exports are hard links, and nobody read their block checksums. The backup's digest covered the damaged bytes.
- **Fix:** the sender verifies each table before it sends it, and the exported log index, and stops on damage so that another replica leads. The
  receiver verifies both before Raft sees the snapshot. `store backup` verifies all tables before its rename, which also covers older replicas.
- **Test:** `TestLeaderWithDamagedTableCopiesNothing`, `TestBackupWithDamagedTableKeepsThePreviousFile`.
- **Cost:** Each side reads and decompresses every block of a snapshot or backup once more. That time was not measured.
- **A race in the test.** It emptied a follower after it had damaged the leader. A compaction could stop the leader before that follower had probed it, and the
  follower then rightly waited: the third replica alone may lack committed writes. The follower now finishes its probes first. A new case has a follower that only lags.
