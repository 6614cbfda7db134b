# A slow search for lock holders marked a synced log

- **Found by:** [16 runs of one test](../flaky-tests.md) on four overloaded cores.
- **Cause:** a write that a fence or crash fails marks its file, unless its caller is killed as a lock holder. It waited for that search for 5 s, and for 3 s in the watchdog. The timeout is needed,
  because the search can wait for an `execve` or a page fault that waits for the write. But it also ended the wait for a search that was only slow, or whose process was paused.
- **Fix:** the timeout counts only polls between which the search's thread has used no CPU time. A search that keeps failing counts as stalled.
- **Same mistake:** a fault on a writable page got `SIGBUS` after those 5 s.
- **Test:** `TestSlowSearchMarksNoSyncedLogOfAKilledHolder`.
- **What remains:** a search that is really blocked for that long, also by an unrelated process, still lets the write mark its file.
