# Most errors of a write left no mark

- **Found by** five model testers.
- **Symptom:** `JOB > tmp && mv tmp out` delivered a gap after `EDQUOT`; after `ENOSPC` for an update, or from the compaction before a large append;
  after a device errno other than `EIO`; and after another process had lost a lock of the file.
- **Cause:** `Handle.Write` listed the errors that count. `isIOError` unwrapped a device errno, which `toStatus` did not. A handle that failed while it was finished could not mark any more.
- **Fix:** [one exit that marks by default](../decisions/failed-changes.md). That page has the failed attempts and the cost.
- **Tests:** `TestNoFailedWriteLeavesARenamableFile`, `TestEachErrnoAtEachStepMarksTheFile`, `TestRepeatedChangeLeavesNoMark`.
  `TestWriteToARegisteredFileWithAnOverwrittenEntryIsRefused` read an output that lacked its refused write. It now requires the mark, and the same content after an accept.
