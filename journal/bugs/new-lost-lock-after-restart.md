# The holder of a lost lock still writes after a restart of its node, or through a new mapping

- **Found by:** independent test of the fix of [B8](b8-changes-after-lost-lock.md). 0.4.0 has both.
- **How it showed:** under `flock LOCK CMD`, the node was killed or stopped and started again. Another node took the lock and wrote. The command then
  opened the data by its path on the new mount, and overwrote that. After a fence it could do the same with `mmap` and `msync`.
- **Cause:** the list of lost locks was in the node's memory, and a page fill did not count as a change.
- **Fix:** each open file that requests a lock gets an empty record in `/dev/shm`. The next node at that mount point refuses the changes of the processes that
  have such a file open, and of their descendants. A fill through a writable descriptor counts as a change.
- **Tests:** `TestHolderOfALockOfAKilledNodeChangesNothing`, `TestHolderOfALostLockCannotMapAFileForWriting`.
- **Cost:** one create and one unlink on tmpfs for each open file that takes locks.

## Options

| Option | Verdict |
|---|---|
| Refuse every process with a descriptor on the dead mount | Each job script whose log is on the volume would fail all further steps |
| Read the dead incarnation's lock keys | They are swept after the fence, and a clean stop deletes them |
| `/proc/PID/fdinfo` | The kernel records no lock that a FUSE server grants |
