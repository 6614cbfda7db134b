# A large append beside `mmap` deadlocks two nodes for 20 s, and is then torn

- **Found by:** an independent check of recorded calls.
- **How it showed:** on each of two nodes, a process appended 2 MiB with `writev`, while its other threads loaded from, mapped and appended to the other node's log. Both appends returned about 1 MiB after 20 s.
- **Cause:** for every piece, the node read the caller's vector, which needs the caller's mmap lock. An `mmap` held that lock and waited for a page fill. The fill waited for the other node, which kept its file's lock for its own next piece. `io_submit` had the same cycle.
- **Fix:** a later piece of a call of known length takes its flags and length from the first piece, and reads only `/proc/TID/syscall`. A write at another offset, another call after one of known length, and a failed piece end the split write before any memory is read.
- **Tests:** `TestLargeAppendsBesideMmapStayWhole`, for `writev` and `io_submit`.
- **Other readers of a caller's memory**, by reading the code: reads inspect it before or after their use of the file, and lookups and truncations belong to no split write.
- **Open:** two forms of the cycle remain. Each showed in all of its first 4 runs.
  - The kernel takes the mmap lock to fault in a buffer between two pieces (`TestLargeAppendsFromAbsentPagesBesideMmapStayWhole`). An earlier release of the lock would tear more appends, such as the one that waits for a dead node.
    A fix must collect the whole call before it takes the lock. That was not tried.
  - A call of unknown length (io_uring, or several appends in one `io_submit`) is still inspected for each piece (`TestLargeRingAppendsBesideMmapStayWhole`). Any piece can start another call, with `RWF_NOAPPEND` or through a file table.
    Reusing the earlier result could then misplace its data or skip its publication, so that was rejected.
- **Limit:** the node does not see a call end with a short count because of `EFAULT`. If the thread's next call has equal arguments and starts at that offset, it counts as the rest, up to a piece that cannot have been cut.

Under the independent checker, 82 of 8,938 calls stalled with buffers that were not resident, for up to 42 s beside faults, and one append was torn. With resident buffers, 0 of 21,198 stalled.
