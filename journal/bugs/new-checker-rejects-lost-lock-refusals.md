# The history checker rejected the refusals that follow a lost lock

- **Found by:** `TestHiddenCallersUnderRandomFaults`, in one run on a loaded machine.
- **How it showed:** changes on a node failed with `EIO` for 20 s after its fence, and the checker permits 15 s.
- **Cause:** the checker. The recorder had lost a `flock` in the fence, so its changes had to fail until it closed that file. The client was closing another descriptor first,
  which took 20 s beside faults of the three other nodes. The refusals ended with the close of the locked descriptor.
- **Fix:** the records mark descriptors with a lock. The checker accepts `EIO` from a change until such a descriptor from before the fault has itself given `EIO` for the last time.
  Reads, other nodes and later changes keep the 15 s. The workload, the timing and the seeds are unchanged.
- **First version:** an independent review showed that it also excused changes between a fault that the lock survived and one that ended it, and trusted a failed `flock`. Both are corrected.
- **Second version:** another review showed that it ignored successful changes, which prove that the lock was intact, and that it compared nodes. Records now name their process.
  Another process is excused only if it is hidden, or had the locked file open since the fault. A holder that gets `ENOTCONN` counts too, even if it only requested a lock.
  A failed `Commit` stays a violation: the node refuses no `fsync` or `close` for the lock of another file.
- **Limit:** a success proves nothing if it may have needed no request: an open with `O_CREAT`, a rename that may be between links of one file, or a write of the workload with mappings.
- **Tests:** `TestRefusalsForALostLock`, and seven cases of `TestCheckErrors`. The original history was checked only against the first version.
