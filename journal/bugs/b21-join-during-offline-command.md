# B21: a mount joined unnoticed during an offline command

- **Found by** the independent tests of deployment and of the operator's commands.
- **Symptom.** A node that was attaching joined, saved files and left. `migrate`, `fsck --repair` and `snapshot restore` then destroyed those files.
- **Cause.** Offline commits tested the incarnation counter, which a join rewrites before its attach, but not in its final commit.
- **Fix.** An offline command holds a leased lock key, whose absence each join requires (`meta.VolumeState`). The lock can expire, so each offline commit also requires that no tombstone is newer than the previous one.
- **Test.** `TestOfflineCommandExcludesJoinsAndOtherCommands`, `TestOfflineCommandWithAnExpiredLockNoticesAJoinThatBeganBeforeIt`.
- **Cost and limits.** A mount waits up to 5 s for the lock of a killed command. Each read of the volume record in a join takes one more request.
