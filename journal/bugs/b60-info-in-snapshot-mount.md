# B60: info described the current file for a path in a snapshot mount

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** `info` showed the inode and size of the file that had replaced it.
- **Cause.** Both kinds of mount had one type.
- **Fix.** A snapshot mount has the subtype `leasefs-snapshot`, and `info` and `locks` refuse its paths. The deepest mount decides. `info` also counts only the valid length of an append.
- **Test.** `TestInspectionRefusesAPathInASnapshotMount`.
