# A data race in a test's disk fails the tests of `internal/vfs`

- **Found by:** a run of that package with `-race` on loaded cores.
- **How it showed:** `TestSharedLogIsOverwrittenRightAfterAnotherAllocation` and the tests beside it failed with "race detected".
- **Cause:** the test reset `countingDisk.latency` while a compaction slept. That read the field after its timer, which orders nothing for the race detector.
- **Fix:** the field is atomic. No limit or workload has changed.
