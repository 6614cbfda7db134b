# K25: some locks exclude only within a node (open)

- **Found by:** the documentation of 0.4.0.
- **How it showed:** `flock` of a directory or FIFO and `F_SETLEASE` succeed on two nodes, and another node can open a running program for writing.
- **Cause:** the kernel decides them without a request. `fuse_dir_operations` has no `lock` or `flock`, special files get operations that are not FUSE's, and FUSE has no opcode for leases.
- **Fix:** none is possible for locks and leases. ETXTBSY was not attempted: an OPEN shows an `execve`, but it would need a record of every writable descriptor in the store.
- **Tests:** `TestExclusionAcrossNodes` expects all four failures.
