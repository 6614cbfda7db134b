# After the restore of a store backup, a half-written file has no mark

- **Found by:** independent test of the fix of [K17](k17-synced-file-marked-after-crash.md). It was never in a release.
- **How it showed:** a file was being written at the backup. After `store restore` and `recover` it was not listed, and its rename succeeded. 0.4.0 marks it.
- **Cause:** `WriterIsClean` promises a later commit before any buffered write, and a restore discards that commit. Only `snapshot restore` cleared the flag.
- **Fix:** every recovery records its last incarnation id in the volume, and the flag does not count for writers up to that. This replaced the rewrite of restored records.
- **Tests:** `TestRecoverMarksAFileThatWasBeingWrittenAtTheBackup`, `TestRestoreMarksAFileWhoseWriterWasIdle`.
