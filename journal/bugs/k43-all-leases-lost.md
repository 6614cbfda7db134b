# K43: all nodes lost their leases at once

- **Found by** `fsx -c`, which drops the machine's page cache; see [the POSIX tests](../posix-tests.md).
- **How it showed.** That run was not repeated, because it disturbs the whole machine. Instead, all replicas and a node were stopped for 8 s.
  The node kept its lease in 6 of 6 runs with the bundled store, and lost it in 6 of 6 with etcd.
- **Cause.** etcd counts its own stall against each lease. Whether a stall caused the original loss is unknown.
- **Fix.** On etcd a member's lease lasts an hour, and its peers revoke it. Each member asks for the age of the next two members' leases, and for all if one is over 1 s.
  It revokes a lease that is older than 5 s, once it has seen it overdue for 3.6 s in which the store answered. Only the time of a lease's end has changed:
  commits still require the alive key, and locks still pass on only after the fence. Commands and joins treat a lease older than 5 s as expired, and delete the alive key before they fence.
- **Rejected.** A second, short lease that a node restores: that takes writes, which are slow after a stall and fail at etcd's quota.
- **Cost.** On etcd, three more requests of each node every 400 ms. A node that joins after all others have died waits 3.6 s longer before it fences them.
- **Limits.** A stall of over an hour still ends all leases. A node without a live peer keeps its lease through its own pause.
- **Not examined.** A store that had no leader for 20 s under CPU starvation, and the rising p99 after a leader's SIGTERM, for which [failover](../failover.md) names one cause.
- **Tests.** `TestStallOfAllProcessesKeepsTheLease`, now with two nodes; `TestLongLeasesSurviveAStallOfTheStore`, `TestAnySurvivorRevokesAllLongLeasesWithinTenSeconds`, `TestLongLeaseWithoutAPeerIsListedAsExpired`.
