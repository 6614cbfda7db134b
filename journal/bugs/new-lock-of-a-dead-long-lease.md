# On etcd, F_SETLK reported the lock of a node that had died long before

- **Found by:** independent test of the fix in `k43-all-leases-lost.md`, which caused it.
- **How it showed:** the only node was killed while a process held a lock. After another node had mounted 20 s later, `F_SETLK` gave `EAGAIN` for 3.5 s.
- **Cause:** a refusal trusted the holder's alive key, which now stays until a peer has watched the lease.
- **Fix:** it uses the same test as commands and joins, which includes the lease's age. The call then waits for the fence.
- **Test:** `TestLockOfANodeThatDiedWithoutAPeerIsNotReported`.
- **Cost:** on etcd, a refusal takes one more request.
