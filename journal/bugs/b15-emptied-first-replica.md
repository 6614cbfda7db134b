# B15: an emptied first replica of a grown store bootstraps and votes

- **Found by:** independent test of recovery.
- **How it showed:** with only itself in `--initial-cluster`, it served an empty store and elected a lagging replica. 10 of 10 synced files were gone.
- **Cause:** a bootstrap derived the same cluster and member IDs as the first one.
- **Fix:** the cluster ID includes a nonce of each founding process, so the former peers and the nodes reject the new cluster. The runtime directory
  records the members that `--initial-cluster` lacks, and an empty replica waits for them. After a reboot nothing distinguishes it from a new store:
  it bootstraps, and discards that cluster when a former peer connects, if no key was written. A flag for the bootstrap was rejected, because it would
  break every existing single-replica setup.
- **Test:** `TestEmptiedFirstReplicaOfGrownStoreRejoins`.
