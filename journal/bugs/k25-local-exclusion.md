# K25: some locks exclude only within a node (open)

- **Found by:** the documentation of 0.4.0.
- **How it showed:** `flock` of a directory or FIFO and `F_SETLEASE` succeed on two nodes, and another node can open a running program for writing.
- **Cause:** the kernel decides them without a request. `fuse_dir_operations` has no `lock` or `flock`, special files get operations that are not FUSE's, and FUSE has no opcode for leases.
- **Fix:** none is possible for locks and leases. For programs, the OPEN of an `execve` of an ELF file takes a shared advisory lock on a byte that no program can lock.
  An open for writing or a `truncate` of a file with an execute bit fails with ETXTBSY if another node has that lock. Its recall completes pending closes, so an exit frees it at once.
- **Tests:** `TestRunningProgramRefusesWritersOnOtherNodes` failed before. `TestExclusionAcrossNodes` expects the other failures.
- **Cost:** two reads and two commits for each run of a program that does not already run on that node, and one read to open an executable file for writing.
  That open waits for the fence of a dead node that ran the file.
- **Open:** `execve` does not notice another node's writable descriptor. That would need a record of each such descriptor in the store, because a file
  can become executable while it is open. A fence ends the protection of the programs that already run.
