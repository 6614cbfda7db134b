# B66: one endpoint of another store fails the mount

- **Found by:** independent test of recovery.
- **How it showed:** at an election, nodes fell back to a foreign or retired endpoint, saw its revision, and gave EIO until a restart.
- **Cause:** no client compared cluster IDs.
- **Fix:** a client pins the cluster at `Connect`, and checks it in probes and in each response. It fails as after a rollback only if most endpoints
  have one other cluster and none has its own. `FindLeader` selects its cluster by the same rule.
- **Test:** `TestClientIgnoresEndpointOfAnotherCluster`, `TestEndpointsOfTwoClustersAreRefused`, `TestClientFailsAfterItsClusterWasReplaced`.
- **Cost:** 10 bytes in each response of the frame protocol.
