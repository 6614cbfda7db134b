# K39: beside another fault, a takeover can take over 10 s (open)

- **Found by** the logs of the random fault tests; see [the history checker](../history-checker.md).
- **Symptom.** If the store's leader fails 3.5 s after a node, that node's lock passes on after 11.3 s.
- **Cause.** Renewals are not replicated, so a new leader gives each lease its full 5 s again, as etcd does. Without a quorum no lease expires,
  and a failed fencer adds the delay of its successor.
- **Not fixed.** No bound can hold without a quorum. For an election, the bundled store would have to replicate renewals, and still give each live node time
  to find the new leader. That was not attempted.
- **Test.** `TestTakeoverBesideALeaderFailure` is expected to fail.
