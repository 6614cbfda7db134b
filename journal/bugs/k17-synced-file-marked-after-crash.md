# K17: a crash marks a fully synced file

- **Found by:** the documentation admitted it, and independent tests of histories and of the known bugs showed it.
- **How it showed:** a log was synced and still open when its node died. `rename`, `link` and `fsync` on other nodes gave `EIO` until an administrator accepted it.
- **Cause:** any exclusive lock of a revoked incarnation counted as lost writes.
- **Fix:** a publication that keeps the lock sets `WriterIsClean`. The next buffered write clears it with a commit before it returns, so a real loss is still marked.
  Synchronous writes need no such commit, and writable pages override the flag. Releasing the lock at each `fsync` would need no flag, but drops the file's caches each time.
- **Test:** `TestDeathMarksOnlyAFileWithBufferedWrites`. `TestLostWritesAfterAFence` had asserted the mark of its synced file. It now asserts that this has none,
  and has a new, unwritten file for the mark that a rejoin removes.
- **Cost:** a loop of `write` and `fsync` takes two commits instead of one. Create, write, close and rename take the same requests as before.
