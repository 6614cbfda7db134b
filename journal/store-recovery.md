Status: current, and extended by [replica-catch-up](decisions/replica-catch-up.md) and [rolled-back-replicas](decisions/rolled-back-replicas.md).

# A replica with an empty or outdated disk

**Problem.** Raft assumes that a replica remembers its votes and acknowledgements. Suppose that a write
is on A and B, B returns with an old disk, and A is down. B and C then elect a leader without the write.

| Option | Safe with an outdated disk | 2 of 3 replicas can restart alone |
|---|---|---|
| Trust every disk, as etcd does | No | Yes |
| After every start, wait for a leader or for all replicas | Yes | No: one dead replica and one restart stop the store |
| Trust a disk only if it is provably the same files | Except after a block-level rollback | Yes |
| The same, and the boot ID and unique mount ID are unchanged | Except after a ZFS rollback, which keeps the mount | Not after a reboot, nor under systemd, which makes a mount namespace for each start |
| The same files, and a witness on tmpfs confirms the last log write | Yes | Not after a reboot |

The first version was the third option, with `--distrust-data` for a block-level rollback. A default that
can lose a committed write is a fault, so it is now the last. A stamp holds the inode number and change
time of an anchor file, which no copy preserves. A directory whose change time differs from its
modification time has been renamed. The witness is a mapped file that gets the frame number after each
log write, at the cost of one store instruction. It is named after the member and not the stamp: a
rollback across a recovery would otherwise find the old stamp's witness and match it.

After a reboot nothing local can help. Let C be cut off at time t, B be snapshotted at t, A and B commit
more, B be rolled back and A be down. B and C then hold exactly the bytes that a power loss at t would
have left. No protocol separates the two cases, so the replica waits for A, or for the operator's
`--trust-data`. Having C persist B's match index was rejected: it shrinks the window but leaves this case.

An untrusted replica asks **every** other voter for its term and last entry. A majority is not enough:
with 5 replicas, a leader that is not among those asked may count the lost acknowledgement and commit
later. Asking only a leader with a valid lease is not enough either, because the replica may have voted
for a candidate in a later term. It then gives up its vote in the highest reported term, and votes
only for logs that are at least as new as the newest reported one. A new cluster takes the same path,
so there is no "new or existing" flag to get wrong; the price is that the first start needs all replicas.

Details that were easy to miss:

- etcd's Raft never lowers a follower's match index within a term, and a follower panics on a commit
  index beyond its log. The recovering replica therefore starts one term higher if the leader counts
  entries for it that it lacks. This costs one election. Removing and adding the member in the leader's local
  configuration would avoid that, but shrinks the quorum for an instant.
- If most disks are lost, the survivor may lack committed writes, so the others wait for
  `--accept-data-loss`. The stamp is written only after a leader has been seen. Otherwise the first
  replica of a restored or moved cluster would look like such a survivor.
- A transfer from a paused leader blocked the next leader's snapshot for the 30 s timeout. A stalled
  transfer now ends after 5 s.

The differential test against etcd found two differences: `prev_kv` of a key that one transaction puts
and then deletes, and which error wins when a range has both an empty key and a bad sort order.
