# B64: a leader with a hung read or an unreachable client port blocks the store

- **Found by:** independent test of the key store.
- **How it showed:** calls blocked for the whole fault without an election. With the unreachable port, all leases expired.
- **Cause:** only a log write behind the commit index counted as a hung disk. Followers forwarded to the client address, which Raft does not watch.
- **Fix:** a replica stops sending appends, heartbeats and vote requests while a read of its state has taken 0.8 s, or a log write 5 s. Followers
  forward over the peer address, so that a leader that Raft reaches can be used.
- **Test:** `TestLeaderWithHungReadIsReplaced`, `TestFollowerForwardsWithoutTheLeadersClientAddress`.
- **Cost:** A read that slow causes an election. `store backup` and `store member` still need the leader's client address, and fail without it.
