# Writes from each other's punched mappings deadlock for 120 s (open)

- **Found by:** an independent test of hole punches.
- **How it showed:** two visible processes on a root node each punched a file, and wrote to it from a mapping of the other's punched range. Both writes stalled for 5 s on an earlier page of their buffers,
  while another node wrote to both ranges. They then hung for 120 s and succeeded with correct data, in 2 of 2 runs. Without the punches, or on 0.4.0, they took 0.1 s.
- **Cause, from reading the code:** each write holds the kernel's lock of its own file, and its [fill waits](new-release-overtakes-hole-punch.md) for that of the other file until `zeroedFillTimeout`.
  [`withInodeLockCheck`](new-write-from-punched-mapping-deadlocks.md) accepts only the faulting thread as the lock's holder.
- **No fix was tried**, because no time was left to test one independently. The wait stays, because it prevents the loss of another node's synced write.
- **What could be tried:** a waiting fill whose thread is blocked in a write proves that the `fallocate` of the *written* file has ended. The node could end the wait of that file's fills too.
  The [designs rejected for the related deadlocks](open-fill-deadlocks-after-hole-punch.md) have the same defects here.
- **Test:** `TestWritesFromEachOthersMappingAfterHolePunches` is expected to fail, on real processes. It kills the node after a hang of 15 s, which it showed in 15 of 15 runs.
