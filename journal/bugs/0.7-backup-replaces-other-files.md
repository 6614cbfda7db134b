# `store backup` replaced the disk file, or another volume's backup

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `store backup FILE` exited with 0 when FILE was the volume's disk file, whose data was gone at the next mount, or the only backup of a volume with another name.
- **Cause:** the check protected only a valid backup that had the volume of `--volume`.
- **Fix:** FILE must be absent, empty, or a valid backup each of whose volumes has a later state in the new one. The check no longer depends on `--volume`.
- **Test:** `TestBackupIsReplacedOnlyByOneOfTheSameLiveVolume`. It and the test of symbolic links had asserted the replacement of a file that is no backup, and now start from an empty one.
- **Cost:** a damaged earlier backup has to be moved away, so the timer fails in that hour until then.
