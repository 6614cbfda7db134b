# B25: a refused mount or the timer aborted an offline command

- **Found by** the independent tests of backup and of the operator's commands.
- **Symptom.** One mount attempt or hourly snapshot failed a restore, repair or migration. The repeated migration then refused its own copy.
- **Cause.** Both rewrote the incarnation counter before any check.
- **Fix.** Those commits require that the offline lock is absent and the volume record unchanged. `migrate` recognizes its unfinished copy by the UUID of the disk, and replaces it.
- **Test.** `TestOfflineCommandExcludesJoinsAndOtherCommands`, `TestMigrate`.
- **Cost and limits.** A command that is paused for over 5 s can still be overtaken, and then fails.
