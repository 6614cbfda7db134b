# Mapped stores that a fence discards leave no mark

- **Found by:** the independent test of marks. 0.4.0 does not have it.
- **How it showed:** a program unmapped and closed a file during a pause of its node. The stores were lost, and `rename` then published the file's zeros, in 8 of 8 files.
- **Cause:** right after the loss of its lease, the node rejected the writeback without recording that. The handle was closed before the session ended, so the rejoin took the lock for clean, and removed its mark.
- **Fix:** every failed writeback under the exclusive lock marks the file. That includes an unreadable chunk, and a file whose handles have all failed.
- **Test:** `TestWritebackThatAFenceRejectsMarksAClosedFile`.
- **Cost:** none without a failure.
