# The rename of a directory starved behind another node's renames

- **Found by:** the third check of the promises. On etcd under faults and overload, renames waited for up to 170 s.
- **Cause:** `__d_unalias` only tries the mount's lock for renames between directories, whereas renames queue for it. So a node could not move a dentry while that queue had a member,
  and the renaming node waited for its acknowledgement. That needs no fault: beside 8 threads that renamed files on another node, four moves of a directory took 1.0, 9.1, 0.5 and over 19 s.
  The barriers of `drainCalls` stop only walks through the two parents.
- **Fix:** from a move's third attempt, the caller of each successful rename between directories is stopped after its reply, until that move has ended. Ten moves then took 14 to 66 ms. One run each, on a loaded machine.
- **Cost:** `bench renames` on 3 nodes made 360; 286; 328 renames/s before and 260; 315; 274 after, alternately, at a load of over 100 and without an error. So it may cost an eighth where all threads move the same few directories.
- **Rejected on paper:** restarting the renames before their commit could starve them instead. A `renameat2` by the node would queue fairly, but each of its moves would wait for the whole queue again.
- **Test:** `TestDirectoryMovesBesideAnotherNodesRenamesOfFiles`.
- **Wrong guess:** that the holder of the lock waited at those barriers. It did in at most 3 of 268 samples of its kernel stack. It was in the RENAME in 138, in a lookup in 71, and behind a directory's lock in 56.
- **What remains (E33):** the kernel holds that lock for all those round trips, so with a slow store some 16 callers of each mount were queued. With seed 22 on etcd, the longest rename took 70 s before and 56 s after,
  in 80 s of faults, and 76 and 10 calls exceeded the checker's limit. One run each, at different loads of the machine. Traced and io_uring callers are not stopped, and neither are renames that fail.
