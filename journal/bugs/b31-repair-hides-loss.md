# B31: a repair turned EIO into zeros, and freed a snapshot's data

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** After the repair of a corrupt extent block, the file read as zeros without a mark. After that of a snapshot record, its blocks were free.
- **Cause.** An absent extent block is a hole, and holds without a record were deleted.
- **Fix.** A file whose block count shows an absent extent block, or that has a corrupt append, is marked and moved to lost+found. A lost snapshot record is derived from the segments.
- **Test.** `TestRepairIsolatesAFileThatLostExtents`, `TestDamagedSnapshots`.
