# K43: all nodes lost their leases at once (open)

- **Found by** `fsx -c`, which drops the machine's page cache; see [the POSIX tests](../posix-tests.md).
- **Attempt.** That run was not repeated, because it disturbs the whole machine. Instead, all replicas and a node were stopped for 8 s.
  The node kept its lease in 6 of 6 runs with the bundled store, and lost it in 6 of 6 with etcd.
- **Cause.** etcd counts its own stall against each lease. Whether a stall caused the original loss is unknown.
- **Not examined.** A store that had no leader for 20 s under CPU starvation, and the rising p99 after a leader's SIGTERM, for which [failover](../failover.md) names one cause.
- **Test.** `TestStallOfAllProcessesKeepsTheLease`, which is expected to fail with etcd.
