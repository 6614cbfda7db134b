# A former lock holder's write marks the next holder's complete file (open)

- **Found by:** independent test of refused writes. In 0.4.0 the former holder changes the file instead.
- **How it showed:** the next holder rewrote and synced a file while the former holder's node was paused. The former holder wrote right after the resume and got `EIO`. The next holder's `rename` then gave `EIO` for 10 and 15 of 16 files. No data was lost.
- **Cause:** before the rejoin, `reportRefusedWrite` stores an outcome without `heldLock` for a clean writer, which `applyTo` adds to any later record. [Marking the writes of that whole period](unadmitted-write-leaves-a-gap.md) widened an older race.
- **Fix:** none was tried. The mark could be omitted if another member has truncated the file to size 0 since the handle's last write.
- **Test:** `TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile`, an expected failure.
