# `TestSnapshotUnderLoadIsOneInstant` failed once on etcd (unexplained)

- **Found by:** one CI run of c956b07, on an overloaded machine. The subtest failed after 82 s, and its log was lost unread.
- **Attempts:** it passed 113 repetitions, some beside CPU and disk load. The same workload passed 353 snapshot creations and 432 `fsck` runs, about half of them beside 2.2 s pauses of replicas.
- **Guess:** a stall of etcd ended a lease, as in [K43](k43-all-leases-lost.md). Nothing confirms that.
