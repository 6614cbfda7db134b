# A former lock holder's write marks the next holder's complete file

- **Found by:** independent test of refused writes. In 0.4.0 the former holder changes the file instead.
- **How it showed:** the next holder rewrote and synced a file while the former holder's node was paused. The former holder wrote right after the resume and got `EIO`. The next holder's `rename` then gave `EIO` for 10 and 15 of 16 files. No data was lost.
- **Cause:** before the rejoin, `reportRefusedWrite` stores an outcome without `heldLock` for a clean writer, which `applyTo` adds to any later record. [Marking the writes of that whole period](unadmitted-write-leaves-a-gap.md) widened an older race.
- **Fix:** if the writer or an ancestor holds an advisory lock, the outcome applies only to a file whose modification time is unchanged, as after the rejoin.
- **Limit:** an append, a hidden caller's write, and a write by a process without a lock still mark the file, because it can lack their data.
- **Test:** `TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile`, which also requires the mark of an unchanged output. `TestFormerHoldersAppendBeforeTheRejoinMarksNoRewrittenFile` is an expected failure.
