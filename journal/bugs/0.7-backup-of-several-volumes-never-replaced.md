# A store with two volumes could replace no backup

- **Found by** a model tester of this release's fixes. 060ef162 caused it.
- **Symptom.** The second `store backup` to one file failed, and named a volume that does not exist.
- **Cause.** `readSavedVolumes` kept a substring of a key that `Scan` lends only during the visit. Separately, a volume that nobody had recovered after a restore failed the comparison with itself.
- **Fix.** The name is copied. A backup of a restored, unrecovered volume can be replaced by a later one. A backup from before the restore stays until that volume is recovered.
- **Test.** `TestBackupOfSeveralVolumesIsReplaced`.
