# A restore marked the synced files of every earlier crash

- **Found by:** independent test of snapshots after crashes.
- **How it showed:** a node died while a synced file was open, and `lost-writes` was empty. After the restore of a later snapshot, or a `recover`,
  the file was `writer-died`, and the rename of its directory gave `EIO`.
- **Cause:** a record keeps the clean lock of a dead node until its next change. A recovery distrusted the clean locks of all incarnations up to its own counter,
  although only the members in the backup or snapshot can have had later commits.
- **Fix:** the volume record lists those members. `recover` adds the incarnations with a tombstone, so a repeated or preceding `fence` does not hide one.
  A snapshot stores the list with its own members, and its restore installs that.
- **Test:** `TestRestoreMarksNoFileThatWasSyncedBeforeAnEarlierCrash`, which also requires the mark of a file whose writer was a member.
- **Cost:** the volume record grows by the members of each recovery.
- **Compatibility:** only snapshots and recovered volumes of the unreleased builds that wrote `last_recovered_incarnation` lose the marks of clean locks;
  those of 0.4.0 keep the same marks, and 0.3 has neither snapshots nor marks.
