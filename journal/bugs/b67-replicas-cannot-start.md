# B67: replicas cannot start after a move, a removal or a second addition

- **Found by:** independent tests of the key store and of recovery.
- **How it showed:** moved replicas waited for their old addresses. Rebooted ones waited for a removed member. One that was added again with its
  directory exited as removed.
- **Cause:** voters were looked up by address. Probes reported the members of the last checkpoint. Any replayed member list without the replica
  counted as its removal.
- **Fix:** probe replies carry the member ID, and `runPeerChecker` connects to a member's new address. A membership change starts a checkpoint, for
  which `member remove` waits. Only the removal of its own ID stops a replica.
- **Test:** `TestReplicasMoveToNewAddresses`, `TestRebootedReplicasDoNotWaitForRemovedMember`, `TestRemovedReplicaIsAddedAgainWithItsDirectory`.
