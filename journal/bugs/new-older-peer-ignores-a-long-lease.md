# A node of 2b41d12 waited an hour for a dead node with a long lease

- **Found by:** independent test of the fix in `k43-all-leases-lost.md`, which caused it.
- **How it showed:** on etcd, a node of 2b41d12 joined a newer one, which was then killed. Its lock request still blocked after 40 s.
- **Cause:** that build has the same format, ignored the field `long_lease`, and waited for the store to delete the alive key.
- **Fix:** a long lease has another marker byte in the member record, so that build refuses to join. A newer node that joins it still takes a short lease,
  and a volume gets long leases once all of its nodes have stopped.
- **Test:** `TestOnlyALongLeaseChangesTheMarkerOfAMember`.
