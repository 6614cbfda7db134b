# The next node at a mount point misses two kinds of former lock holders

- **Found by:** the independent test of unmounts and lock records. In both cases another node had the `flock`, and the former holder's `mkdir` succeeded.

## Overlapping nodes (fixed in part)

- **How it shows:** after `umount -l`, a new node at the same path serves a change. A process then locks through its old descriptor, and the old node is killed.
- **Cause:** `listFormerHolders` reads the records once.
- **Fix:** each node holds a byte-range lock on `/dev/shm` until it exits (`node_presence.go`). A node that has seen others of its mount point at its first change
  queries those locks before each change, and reads the records again when they differ.
- **Test:** `TestHolderOfALockOfAKilledOverlappingNodeChangesNothing`.
- **Open:** an old node that has lost the lock but still runs, as after a fence or at the end of a clean stop, or that is of an earlier version.
  `TestHolderOfALockOfAFencedOverlappingNodeChangesNothing` is expected to fail. For that reason the records of a running node still count,
  so a process that held a valid lock through the old mount when they were read gets `EIO` on the new one until it closes the file.
  `TestHolderOfAValidLockOfAnOverlappingNodeCanChangeFiles` is expected to fail for that. Ignoring those records would let a fenced holder change files, which is worse.

## A lock that only a mapping keeps (open)

- **How it shows:** `flock`, `mmap` and `close`, and then the node is killed.
- **Cause:** `findHolders` lists only descriptors, and removes the record.
- **Not attempted:** a search of `/proc/PID/maps`. It takes the mmap lock of every process, under the mutex that admits changes and page fills.
  One process that is stuck in a fault would block every change on the node, so the search needs a bound and a rule for its timeout.
- **Test:** `TestHolderOfAMappedLockOfAKilledNodeChangesNothing`, expected to fail.
