# A damaged `identity` file admits an outdated replica

- **Found by:** a review of the store's files.
- **How it showed:** one flipped bit left valid JSON without one epoch. That replica then formed a majority with a directory that a copy had superseded, which lacked an
  acknowledged write. By itself, a damaged bit made a replica wait as "removed" or refuse to start, and the advice to empty the directory would have destroyed a single replica.
- **Cause:** the file had no checksum.
- **Fix:** it has one. A directory with a damaged file recovers as a copy does, and gets the epochs from the other voters. Directories of 0.4.0 and earlier have no such file.
- **Test:** `TestReplicaWithDamagedIdentityAdmitsNoOutdatedDirectory`, `TestReplicaRecoversFromADamagedIdentity`.
- **Cost:** none.
