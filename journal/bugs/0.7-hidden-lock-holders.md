# The search for lock holders misses some, and one foreign mapping fails it

- **Found by:** two model testers, of client processes and of assumptions about other software.
- **How it showed:** three kinds of holder survived a fence, crash or stop, and changed files under another node's lock: a thread with its own descriptor table, a process whose main thread had exited after `flock 9`, and a process with the descriptor in a Unix socket. Separately, any process that mapped `/dev/zero` at offset 2^63 failed every search for mappings, so all changes gave `EIO`. A line of over 64 KiB in `maps` hid a holder.
- **Cause:** the search read one table for each process, and duplicated descriptors only from the main thread's. The refusal of unproven holders considered only mappings. `prometheus/procfs` parses the offset as a signed number, and stops silently at a long line.
- **Fix:** the search groups a process's threads by table with `kcmp`, and duplicates through a thread's pidfd. While a locked description outlasts its proven holders, one function, `findPossibleLock`, decides who may have it: a requester with descriptors queued in a socket (`scm_fds` in `fdinfo`), a process with a descriptor of it or one that cannot be duplicated, and a process that maps the inode. The node parses only the device and inode of `maps`.
- **Rejected:** refusing every living requester of an unreleased description. After a crash the state can miss a release, so a process that had closed its file would be refused for its lifetime.
- **Remaining:** a descriptor that is on its way to another process during the search. After a fence its receiver is refused but not killed, so it can store to a mapping that it already has. After a crash it is not found.
- **Tests:** `TestHolderWithItsOwnDescriptorTableIsKilled`, `TestHolderWithoutItsMainThreadChangesNothing` and `TestHolderWithItsDescriptorInASocketChangesNothing`, each for a fence, crash and stop. `TestMappedInodeFollowsUnusualMappings`.
- **Cost:** while a lost lock is unreleased, each change also lists the descriptors of its caller and its ancestors.
