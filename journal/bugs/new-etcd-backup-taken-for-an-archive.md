# `store backup` rarely refused an intact backup of etcd

- **Found by:** one run of `TestBackupIsReplacedOnlyByOneOfTheSameLiveVolume` in CI. 0.4.0 does not have this check.
- **How it showed:** `verify the backup: pebble/vfs: empty file name`.
- **Cause:** `IsArchive` accepted any valid tar header. The first page of a bbolt file is one, with an empty name, if its signed bytes happen to sum to -256.
- **Fix:** the first header must have a name. A bbolt file starts with the page id 0, and so never has one.
- **Test:** `TestEtcdBackupWithAValidTarChecksumIsNoArchive`.
