# `TestSnapshotUnderLoadIsOneInstant` failed once on etcd (probably a slow machine)

- **Found by:** one CI run of c956b07, on an overloaded machine. The subtest failed after 82 s, and its log was lost unread.
- **Attempts:** it passed 113 repetitions, some beside CPU and disk load. The same workload passed 353 snapshot creations and 432 `fsck` runs, about half of them beside 2.2 s pauses of replicas.
- **Reproduction:** with the race detector on 4 cores, 5 copies at once passed 10 of 10 runs. With 12 copies, 20 of 24 failed, after 86 to 104 s, all with `timeout after 1m0s: more files`.
- **Cause of those:** the test needs 200 new files within 60 s. In 12 instrumented runs a file took 0.5 to 1.6 s on average, and at most 15.5 s. The writer kept advancing, and no call failed before the test had.
  No run showed a wrong snapshot. The duration fits the original failure, but its log is lost.
- **Other candidates,** from reading the code: a stall of etcd ends a node's lease, as in [K43](k43-all-leases-lost.md), or the 5 s lease of `snapshot create`, which then fails and asks for a repetition.
  The download of the image is not repeated after the failure of a leader.
- **Change:** a failed call of the writer used to appear as the same timeout. The test now reports that error. Its limits are unchanged, so it still fails on a machine that creates under 200 files a minute.
