# B70: `store backup` hangs if the leader pauses

- **Found by:** independent test of backup and restore.
- **How it showed:** the command still ran 90 s after an election.
- **Cause:** nothing ended a silent stream.
- **Fix:** when the file stops growing and the endpoint no longer answers as the leader, the backup starts again on the next one, for up to three
  attempts.
- **Test:** `TestBackupContinuesAfterTheLeaderPauses`.
