# B43: shared appends succeed without a quorum

- **Found by:** independent check of histories under faults.
- **How it showed:** `write` still succeeded 15 s after all replicas were killed.
- **Cause:** `bufferAppend` takes no lock, and so lacked the check of the lease that comes with each lock.
- **Fix:** it waits for a valid lease.
- **Test:** `TestSharedAppendsBlockWithoutAQuorum`.
