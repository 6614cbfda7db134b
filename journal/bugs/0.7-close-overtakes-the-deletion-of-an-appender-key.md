# A close returns before the deletion of its node's appender key

- **Found by:** a model, from reading, after counts showed that RELEASE handlers deleted the key.
- **How it showed:** only in a simulated test. A crash within one commit after the last `close` of a shared log would have marked the complete log.
- **Cause:** a handle's sync skipped the key as soon as another handle's release had planned its deletion.
- **Fix:** the key counts as present until that commit has ended, and the sync waits for it.
- **Test:** `TestCloseWaitsForARunningDeletionOfTheAppenderKey`.
