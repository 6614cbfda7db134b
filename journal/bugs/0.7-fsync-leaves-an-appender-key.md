# An fsync on a full store left its appender key

- **Found by:** reading the code; E62. A crash then marked the complete file.
- **Cause:** the refused deletion of the key was left to the next maintenance pass.
- **Fix:** an `fsync` or `close` waits for it, as for an entry in the record. An unlink, a truncation and a reload do not.
- **Test:** `TestSyncOnAFullStoreWaitsForTheDeletionOfItsAppenderKey`.
