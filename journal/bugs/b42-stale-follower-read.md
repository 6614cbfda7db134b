# B42: a follower read is stale after the leader steps down

- **Found by:** independent test of the key store.
- **How it showed:** with `--follower-reads`, a follower returned an old value after a write through the next leader.
- **Cause:** a leader that stepped down voted at once, although its followers' leases rested on its own.
- **Fix:** follower reads are removed. The flag has no effect, and a follower forwards every linearizable read. A leader drops its own lease before it
  sends any message of its next role.
- **Test:** `TestIsolatedFollowerAnswersNoRead`.
- **Cost:** Reads no longer scale with the followers.
