# K46: waits under kernel locks, and unkillable callers of a snapshot mount

- **Found by:** the documentation of 0.4.0.
- **How it showed:** without a quorum, a killed reader of a snapshot mount exited after 30 s.
- **Cause:** its request ignored the caller, because any signal cancels a request's context.
- **Fix:** a request that has run for 0.5 s polls whether its caller is killed.
- **Tests:** `TestKilledCallerOfASnapshotMountExitsWithoutAQuorum`.
- **Open:** the kernel repeats a call once, so a late retry that meets a new holder waits under the directory's lock
  (`TestLateRetryOfAStalledChangeBlocksNoOtherCall`). A longer reservation [made convoys](../lock-queues.md). The queue of `mkdir` calls for their parent's lock is unchanged.

The independent checker saw renames between directories wait for up to 90 s, in two runs on etcd with saturated cores and back-to-back faults. They waited for the kernel's rename mutex of the mount,
whose holder was a retry, which has no stall timeout. The same seed passed on cores of its own, and with one paused node an unrelated rename took at most 0.06 s in 20 cases.
