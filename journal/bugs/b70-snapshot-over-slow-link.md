# B70: snapshot create starved over a slow link

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** With a round trip of 100 ms and one busy node, the command still ran after 90 s.
- **Cause.** An edit of holds needs the merge state unchanged for three round trips, and the coordinator rewrites it every 250 ms.
- **Fix.** After three conflicts the editor writes a key that pauses the merges until its next commit. It fails after two minutes of conflicts.
- **Test.** `TestSnapshotOfABusyVolumeCompletesOverASlowLink`.
- **Cost and limits.** A pause delays the reuse of space by up to 5 s.
