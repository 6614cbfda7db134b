# K46: waits under kernel locks, and unkillable callers of a snapshot mount

- **Found by:** the documentation of 0.4.0.
- **How it showed:** without a quorum, a killed reader of a snapshot mount exited after 30 s.
- **Cause:** its request ignored the caller, because any signal cancels a request's context.
- **Fix:** a request that has run for 0.5 s polls whether its caller is killed.
- **Tests:** `TestKilledCallerOfASnapshotMountExitsWithoutAQuorum`.
- **Open:** the kernel repeats a call once, so a late retry that meets a new holder waits under the directory's lock
  (`TestLateRetryOfAStalledChangeBlocksNoOtherCall`). A longer reservation [made convoys](../lock-queues.md). The queue of `mkdir` calls for their parent's lock is unchanged.
