# The store blocked although a majority worked, or hid that none did (E317 to E320, W300)

- **Found by:** a model tester of the key store.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A leader whose peer port was unreachable kept its role without a lease | Responses to appends return on its own connection, and satisfy Raft's `CheckQuorum`. Those to heartbeats do not | It gives up its term after 1 s without a majority's answer | `TestLeaderWithAnUnreachablePeerPortIsReplaced` |
| With one replica down and another's disk hung, nothing reported a fault, and a killed caller could not exit | That follower answered heartbeats, so reads continued | After 2 s without a commit the leader stops extending its lease. `/health`, `status` and `leasefs_store_is_leader` report that, and a hung log write | `TestLeaderThatCannotCommitIsUnhealthy` |
| A leader whose link dropped large packets kept its role. A tester of the previous fix found that | That fix assumed that no other replica could commit either | Heartbeat responses tell whether a follower is idle. The leader gives up its term if an idle majority has stored nothing for 2 s | `TestLeaderWhoseEntriesDoNotArriveIsReplaced` |
| `member remove` counted a follower with a hung disk | It answered heartbeats | The remaining majority must store a new entry within 3 s | `TestRemovalBesideAHungDiskIsRefused` |
| A node stayed with a leader to which it could not connect | Its probes used an established connection | An endpoint whose last dial has failed comes last, until a dial in the background succeeds | `TestClientLeavesALeaderThatAcceptsNoNewConnection` |
| An election expired a lease that had just been renewed | The new leader took the deadline from an earlier report | It inherits only the age that it reports. The lease expires a whole TTL after the election | `TestElectionKeepsTheDeadlineOfARenewedLease` |

- **Rejected:** a leader that cannot commit steps down, or a hung follower drops its heartbeat responses. Each election would restart the snapshot that ends such an outage, and a replica that recovers needs a leader.
  A limit of 5 s for the stall let the killed caller exit only after 6 s.
- **Cost:** reads block while commits stall for over 2 s, as without a quorum. A link on which one append takes that long now causes elections (E542), which a tester found no slower than before. A removal takes one more entry. An overdue lease of an etcd client can outlive an election by its TTL, as in etcd.
- **Changed test:** `TestNewLeaderKeepsTheDeadlinesOfOverdueLeases` expects the same values from the reported time instead of the expiry.
