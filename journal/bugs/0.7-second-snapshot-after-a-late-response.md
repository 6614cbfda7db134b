# A late response to a snapshot started another transfer

- **Found by:** `TestEmptiedReplicaCatchesUpFromTheLogOnDisk` on a starved host: the replica installed two snapshots.
- **Cause:** Raft's storage offered the snapshot from the replica's start as a placeholder, and the transfer exported the current state. If the end of the transfer overtook the follower's response,
  Raft probed at the placeholder's index, found it compacted, and sent the whole state again. No data was lost.
- **Fix:** the placeholder has the applied index, after which the log is retained (`raftStorage.Snapshot`).
- **Rejected:** stepping a response in the follower's name. The end of a transfer does not prove that Raft has accepted the snapshot.
- **Test:** `TestLateResponseToASnapshotStartsNoSecondTransfer` counted 3 to 5 transfers before. It needs a checkpoint during the transfer, and must delay the other direction of the leader's connection.
