# The upgrade from 0.3 marks a closed shared log (open)

- **Found by:** independent test of the operator's tools. The fix of [B47](b47-lost-writes-omits-files.md) caused it, and lists it as a cost.
- **How it showed:** two nodes of 0.3 appended to a log, synced and closed it, and stopped cleanly within 1 s. After the upgrade, the log was marked, and the rename of its directory gave `EIO`. 5 of 5 runs; a delay of 2 or 5 s passed.
- **Cause:** `MarkUnrecordedAppends` takes each open gate for a crash. 0.3 closes a gate 2 s after the last append, and not at a clean stop.
- **Why no rule is exact:** 0.3 records no appenders. If another node has swept the keys of a crashed one and then stops, the store has the same open gate and no member.
  The mark stays, because a missing one is silent, and `lost-writes accept` clears a wrong one. The upgrade steps now include the delay.
- **Test:** `TestUpgradeOfVersion1MarksNoLogAfterACleanStop` is expected to fail. `TestUpgradeOfVersion1RecordsAnAppenderForEachOpenGate` requires the mark for the same keys.
