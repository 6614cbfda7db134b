# K5: recover did not fence a node that joined after the backup

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** The paused node resumed and overwrote files that were saved after the restore.
- **Cause.** Only the store knew the members.
- **Fix.** Each node records itself in a slot on the disk when it joins, and clears that at a clean leave. `recover` adds those with a later generation than the store to its members, and fences them.
- **Test.** `TestRecoverFencesANodeThatJoinedAfterTheBackup`, `TestJoinSkipsTheDiskSlotOfAMember`.
- **Cost and limits.** One disk write for each join and leave. A node stays unknown while the disk refuses its slot, which it retries every second, and with more than 192 members. `recover` needs the fence flags of the nodes even for a backup without members.
