# A complete shared log is marked after a crash or a snapshot restore

- **Found by:** the independent test of the operator's tools. It is the rest of [K17](k17-synced-file-marked-after-crash.md).
- **How it showed:** two nodes appended to a log and closed it. After a crash within 1 s, or the restore of a snapshot from that time, its rename gave `EIO`.
- **Cause:** only a later maintenance pass deleted the appender key.
- **Fix:** a sync deletes the key in the commit of its appends, unless more are buffered.
- **Test:** `TestDeathOfASharedAppenderMarksNoSyncedFile`.
- **Cost:** each synced shared append takes two commits instead of one.
