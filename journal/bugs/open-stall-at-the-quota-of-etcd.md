# A stall of etcd at its quota ends all incarnations (open)

- **Found by:** independent test of the fix in `k43-all-leases-lost.md`.
- **How it showed:** after a stall of 7 s at the quota, all nodes lost their advisory locks and could not rejoin, in 2 of 2 runs. Their calls failed with `EIO`.
- **Cause:** each node commits its read horizon. If an attempt is unanswered and its retry meets the quota, the first one can still commit, so the outcome is unknown and the incarnation ends.
- **Not tried:** a full etcd accepts deletions, so deleting the lane's sequence key could cancel the first attempt. But the lane's first commit expects that key to be absent, and a late copy of it could then commit again.
- **Test:** `TestStallOfEtcdAtItsQuotaKeepsTheLease` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
