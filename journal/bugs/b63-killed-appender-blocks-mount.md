# B63: each killed appender blocks its mount for 27 s

- **Found by:** independent test of recovery.
- **How it showed:** after an outage in which three appenders were killed, an unrelated `mkdir` waited 81 s.
- **Cause:** an abandoned FLUSH waited for the next holder of the kernel's lock of the file. That was a WRITE, which waited for all abandoned requests
  before its handler could note that it has the lock.
- **Fix:** a request that waits for abandoned ones keeps noting the locks that it holds. The kernel's read of `security.capability` under that lock overtakes.
  Ending an abandoned FLUSH after its publication was rejected: unlocks and synchronous writes have the same wait.
- **Test:** `TestKilledAppendersDoNotBlockTheMount`, in which the `mkdir` took 54 s before.
