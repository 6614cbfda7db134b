# After a restore, `lost-writes` omitted half-written files

- **Found by:** independent test of snapshots beside running jobs. 0.4.0 has it too. It is a remainder of B47.
- **How it showed:** a program wrote half of a file and ran a child. A snapshot then restored that half without a mark. So it did an output that was opened and not yet written.
- **Cause:** each FLUSH counted as the last close, although a child's `execve` or exit sends one too. Neither the lock nor a `v` key remained.
- **Fix:** only a FLUSH by the process that wrote last ends the changes, and it deletes the key before it returns. A maintenance pass writes the key for each
  descriptor that has changed, created or truncated the file and stays open without the exclusive lock. That also applies after a rejoin. An unwritten file with an advisory lock is exempt.
- **Test:** `TestRestoreMarksTheOutputsThatWereOpen`.
- **Cost:** two commits for such a descriptor. A restore also marks an empty file that its creator keeps open without a lock.
- **Remainder:** a writer's exit from a shared descriptor still looked like the last close. See `new-restore-omits-shared-outputs.md`.
