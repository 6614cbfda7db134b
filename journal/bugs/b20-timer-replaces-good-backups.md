# B20: the timer replaced all good backups

- **Found by** the independent test of the operator's commands.
- **Symptom.** After 24 hours against an empty or retired store, no kept backup restored the volume.
- **Cause.** `store backup` replaced a file with the copy of any store.
- **Fix.** Before the rename it reads the volume record from both files. A backup of the volume is replaced only by one with the same UUID, a generation that is no lower, and a state that nodes can join.
- **Test.** `TestBackupIsReplacedOnlyByOneOfTheSameLiveVolume`, `TestRestoredStoreRefusesChangesUntilRecover`.
- **Cost and limits.** The old file is read once more. Only the configured volume is compared. After a new `format`, the old files must be moved away.
