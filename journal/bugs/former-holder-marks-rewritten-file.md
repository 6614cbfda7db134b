# A former lock holder's write marks the next holder's complete file (open)

- **Found by:** independent test of refused writes. In 0.4.0 the former holder changes the file instead.
- **How it showed:** the next holder rewrote and synced a file while the former holder's node was paused. The former holder wrote right after the resume and got `EIO`. The next holder's `rename` then gave `EIO` for 10 and 15 of 16 files. No data was lost.
- **Cause:** before the rejoin, `reportRefusedWrite` stores an outcome without `heldLock` for a clean writer, which `applyTo` adds to any later record. [Marking the writes of that whole period](unadmitted-write-leaves-a-gap.md) widened an older race.
- **Failed attempt:** if the writer or an ancestor held an advisory lock, the outcome applied only to a file whose modification time was that of the node's cached record.
  That [left partial files unmarked](lock-holders-gap-has-no-mark.md), which is worse, so it was undone. A new modification time shows neither that the change followed the fence, nor that it replaced the data.
  A correct fix needs a stored count of truncations to size 0, which the record lacks.
- **Test:** `TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile`, an expected failure.
