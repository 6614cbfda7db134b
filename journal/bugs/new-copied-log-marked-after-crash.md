# A crash marked a synced file that a local `cp` had copied

- **Found by:** independent test of ordinary programs. 0.4.0 marks such a file even without the copy.
- **How it showed:** after a write, an `fsync`, a local `cp` of the open file and a crash, `rename` on another node gave `EIO`. The data was complete.
- **Cause:** the copy fills the page cache. That committed `WriterHasPages`, which a crash turns into a mark. The flag ends with the lock, at the
  maintenance pass after the spliced pages expire. Those of a hidden caller do not expire.
- **Fix:** the flag needs both a page and an `O_RDWR` handle, without which no mapping is writable. The fill or the open commits it, whichever is later.
- **Tests:** `TestCrashMarksNoSyncedFileThatWasJustCopied` and `TestDeathMarksNoFileThatWasOnlyCopiedOrTruncatedByPath`.
- **Cost:** an `O_RDWR` open of a file that has such pages takes one commit.
- **Open:** a file that is open with `O_RDWR` is still marked. FUSE reports neither `mmap` nor a store, and a mapping can use the pages of a splice without a request.
  So the node has seen the same requests as for lost stores. `TestCrashMarksNoCopiedFileThatIsOpenForReadingAndWriting` is expected to fail.
