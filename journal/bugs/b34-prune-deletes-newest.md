# B34: prune deleted the newest snapshot

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** It happened after a clock jump, and for a snapshot that was recreated under a listed name.
- **Cause.** The order was that of wall clocks, and the deletion went by name.
- **Fix.** A new record gets a time after all existing ones, and `prune` deletes by id.
- **Test.** `TestPruneKeepsTheNewestSnapshotAfterAClockJump`, `TestPruneKeepsASnapshotThatWasRecreatedAfterItsListing`.
