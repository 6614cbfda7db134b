# K39: beside another fault, a takeover can take over 10 s (partly open)

- **Found by** the logs of the random fault tests; see [the history checker](../history-checker.md).
- **Symptom.** If the store's leader failed 3.5 s after a node, that node's lock passed on after 11.3 s.
- **Cause.** Renewals are not replicated, so a new leader gave each lease its full 5 s again. The election adds about 0.5 s, the monitor up to 0.4 s, and the victim's cache validity 2.1 s.
- **Fix.** Each follower of the bundled store asks the leader every 200 ms for the leases without a renewal for 1 s. If it is elected within 3 s, those get the time that they had left, and at least 1.5 s.
  The leader reports none if all are overdue. The same case now takes 8.3 s.
- **Rejected.** Dropping the wait of 2.1 s: a fencer cannot tell an expiry from a revocation, after which the victim's caches are still valid.
- **Open.** An election of etcd still restarts the 5 s (12.6 s in the test). Its API gives a lease's age in whole seconds, and cannot tell an election from a renewal, so peers could not
  meet 10 s without revoking live leases sooner. No bound can hold without a quorum. Each failed fencer adds 3 s or more.
- **Tests.** `TestTakeoverBesideALeaderFailure`, `TestNewLeaderKeepsTheDeadlinesOfOverdueLeases`. `TestTakeoverBesideALeaderFailureOfEtcd` is expected to fail.
