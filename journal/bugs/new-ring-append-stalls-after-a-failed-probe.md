# io_uring appends stalled every appender for 20 s

- **Found by:** independent test of clients. A regression against e4d441f.
- **Symptom:** three nodes loop over `open(O_APPEND)`, io_uring writes and `close`. All stalled for 20 s in 3 of 3 runs.
- **Cause:** only a probe of the kernel's inode lock ends an append of unknown length. `ProbeInodeLock` ignored a probe that had failed because the caller had just closed its descriptor. The same held for the wait for an attribute reply.
- **Fix:** a failed probe through the caller's descriptor is repeated through the node's own handle of the file.
- **Test:** `TestRingAppendReleasesItsLockAfterAFailedProbe` fails the probe with a read-only mount: 3 of 3 runs failed before. The original script then had no stall in 14 rounds.
