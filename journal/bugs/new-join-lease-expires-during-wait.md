# A join's lease expired while it waited for an offline command's lock

- **Found by** a rerun of the reproduction of [B21](b21-join-during-offline-command.md). It was never in a release.
- **Symptom.** A mount that was attaching when `fsck --repair` stalled failed with "requested lease not found".
- **Cause.** The join got its lease, and then waited up to 5 s for the lock without renewing it.
- **Fix.** The lease is granted or renewed directly before each attempt to commit the join.
- **Test.** `TestJoinThatWaitsForTheLockOfAKilledCommandKeepsItsLease`.
- **Limit.** A command that takes the lock between that grant and the commit, and stalls at once, can still fail the mount.
