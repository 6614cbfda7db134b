# A crash marks a synced file that a local `cp` has copied (open)

- **Found by:** independent test of ordinary programs. 0.4.0 marks such a file even without the copy.
- **How it showed:** after a write, an `fsync`, a local `cp` of the open file and a crash, `rename` on another node gave `EIO`. The data was complete.
- **Cause:** the copy fills the page cache. That commits `WriterHasPages`, which a crash turns into a mark. The flag ends with the lock, at the
  maintenance pass after the spliced pages expire. Those of a hidden caller do not expire.
- **Fix:** none. Two designs were rejected without an implementation, because a mistake in them would leave lost stores unmarked:
  - No flag for the fills of a splice. A mapping can use those pages without a further request.
  - No flag while no descriptor can map the file writably. Each later `O_RDWR` open would have to commit it, and a log with such a descriptor would still be marked.
- **Test:** `TestCrashMarksNoSyncedFileThatWasJustCopied`, which is expected to fail.
