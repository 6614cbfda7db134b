# B19: a RELEASE overtakes the FLUSH of a killed caller

- **Found by:** independent tests of recorded histories and of recovery.
- **How it showed:** after callers were killed in an outage, the node panicked in `Flush`, or a `flock` passed to another node before the holder's writes.
- **Cause:** requests of the node's own threads may overtake abandoned ones. If a readahead has a file's last reference, the kernel sends the RELEASE
  during the node's reply, with that thread's id.
- **Fix:** a RELEASE never overtakes. Nothing that an abandoned handler awaits depends on it, because `WaitForCloses` ends with the handler's cancellation.
- **Test:** `TestReleaseFollowsTheFlushOfAKilledCaller`, which failed 2 of 2 runs before. Both scripts pass.
