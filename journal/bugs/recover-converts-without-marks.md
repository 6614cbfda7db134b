# `recover` converted a 0.3 volume without marking its shared logs

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a crash of 0.3 nodes and `recover`, a log that had lost appends was not in `lost-writes`, and could be renamed.
- **Cause.** The fix of [B47](b47-lost-writes-omits-files.md) covered only the conversion by a mount.
- **Fix.** Both conversions call `MarkUnrecordedAppends`.
- **Test.** `TestUpgradeOfVersion1RecordsAnAppenderForEachOpenGate`.
