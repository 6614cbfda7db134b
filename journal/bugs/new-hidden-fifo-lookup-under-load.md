# A hidden caller's call on a renamed FIFO gave ESTALE under load

- **Found by:** CI, in `TestRacingRenamesOfOneFile`.
- **Cause:** the lookup gets ESTALE if a probe of the directory's lock takes 100 ms, as when the probe queues behind a rename that waits for
  that lookup. From reading: if the rename's thread then runs late, the kernel's only retry takes the shared lock ahead of both, and blocks its own probe again.
- **Fix:** after that ESTALE, walks through the directory wait until the probe has arrived, for at most 1 s.
- **Tests:** the same test. With the race detector, four at once on three cores beside six busy loops, its FIFO case failed in 10 of 16 runs without the fix, and in 0 of 16 with it.
- **Cost:** other calls in that directory wait as long.
- **Failed attempt:** doubling the retry's probe timeouts up to 3.1 s. The 10 failures are from that build.
