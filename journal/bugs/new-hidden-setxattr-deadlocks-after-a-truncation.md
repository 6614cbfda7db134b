# A hidden setxattr after a truncation deadlocked the file on every node

- **Found by:** independent test of clients. A regression against e4d441f.
- **Symptom:** with nodes in their own PID namespace, appends, truncations and `setxattr` of one file blocked without limit in 6 of 6 runs. No fault.
- **Cause:** `setxattr` checks permissions under the kernel's inode lock, and that GETATTR waited for the end of the truncation. The node proves that end with the same lock.
  The other proof, a stat that reports the current size, could not succeed either: the truncation's size limit replaced the size in its reply, and ends only with that lock.
- **Fix:** that stat gets the current size in a reply that the kernel does not apply, so no limit is needed.
- **Test:** `TestChangesOfABusyLogDoNotStall`, which hung before.
- **First attempt:** that alone passed the test, but not the script. The update of the kernel's copy before a GETATTR reply also repeated until the size was current. It now leaves a size that a limit holds down. The script then passed 4 of 4 runs.
