# Writes from each other's punched mappings deadlocked for 120 s

- **Found by:** an independent test of hole punches.
- **How it showed:** two visible processes on a root node each punched a file, and wrote to it from a mapping of the other's punched range. Both writes stalled for 5 s on an earlier page of their buffers,
  while another node wrote to both ranges. They then hung for 120 s and succeeded with correct data, in 2 of 2 runs. Without the punches, or on 0.4.0, they took 0.1 s.
- **Cause, from reading the code:** each write holds the kernel's lock of its own file, and its [fill waits](new-release-overtakes-hole-punch.md) for that of the other file until `zeroedFillTimeout`.
  [`withInodeLockCheck`](new-write-from-punched-mapping-deadlocks.md) accepted only the faulting thread as the lock's holder.
- **Fix:** a waiting fill also watches the thread of the `fallocate`. Once that has exited, or is blocked in another system call, the kernel has zeroed the range, whoever holds the lock.
  That needs no kernel stack, so it also applies to a node that is not root, an asynchronous write, and another thread's fill. Those three were not run.
- **Cost:** one read of `/proc` for each `PUNCH_HOLE` or `ZERO_RANGE`.
- **Test:** `TestWritesFromEachOthersMappingAfterHolePunches`, on real processes, hung in 15 of 15 runs before the fix.
- **What remains:** [callers that give no such evidence](open-fill-deadlocks-after-hole-punch.md).
