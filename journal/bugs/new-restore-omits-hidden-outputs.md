# After a restore, `lost-writes` omitted the output of a hidden caller's child

- **Found by:** independent test of restored outputs.
- **How it showed:** a process outside the node's PID namespace opened a file, and its child wrote and exited. A snapshot right after that restored half of the file without a mark.
- **Cause:** all such callers have the thread id 0, so the child's FLUSH counted as the opener's, and as the last close.
- **Fix:** no FLUSH counts as that of an opener with the id 0. The file has the lock or the `v` key until its RELEASE.
- **Test:** `TestRestoreMarksAnOutputOfAHiddenCallersChild`. In 10 snapshots beside such jobs, 7 of 44 incomplete files lacked a mark before the fix, and 0 of 35 after it.
- **Cost:** for those callers, create, write, close and rename take four commits, up from three. 500 files took 3.1 to 3.8 s, up from 2.6 to 3.0 s, in three runs on a loaded machine.
  All their outputs can now meet `open-restore-marks-closed-output.md`. Without a fault, 30 snapshots beside 8 such writers marked no file that was renamed, or closed before the snapshot began.
- **Rejected:** the lock owner cannot replace the id, because OPEN and CREATE carry none.
