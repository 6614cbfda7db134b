# The history checker rejected the refusals that follow a lost lock

- **Found by:** `TestHiddenCallersUnderRandomFaults`, in one run on a loaded machine.
- **How it showed:** changes on a node failed with `EIO` for 20 s after its fence, and the checker permits 15 s.
- **Cause:** the checker. The recorder had lost a `flock` in the fence, so its changes had to fail until it closed that file. The client was closing another descriptor first,
  which took 20 s beside faults of the three other nodes. The refusals ended with the close of the locked descriptor.
- **Fix:** the records mark descriptors with a lock. The checker accepts `EIO` from a change until such a descriptor from before the fault has itself given `EIO` for the last time.
  Reads, other nodes and later changes keep the 15 s. The workload, the timing and the seeds are unchanged.
- **First version:** an independent review showed that it also excused changes between a fault that the lock survived and one that ended it, and trusted a failed `flock`. Both are corrected.
  The rule still compares nodes, not processes.
- **Test:** seven cases of `TestCheckErrors`. The recorded history passes once its locking descriptors have the mark.
- **Remaining gaps,** from a second review with synthetic histories: the rule ignores successful changes, which also prove that the lock was intact. It does not excuse a refused `Commit`, or a holder that gets `ENOTCONN`.
