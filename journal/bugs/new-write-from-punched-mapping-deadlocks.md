# A write from the file's own punched mapping hung for 60 s

- **Found by:** an independent test of hole punches. It was a regression from the [wait of fills for a late punch](new-release-overtakes-hole-punch.md).
- **Symptom:** a thread punched a hole, its node was fenced, and another node wrote to the file. The thread's `pwrite` from its mapping of the hole then blocked for 60 s and gave `EFAULT`, in 4 of 7 rounds. No data was lost.
- **Cause:** a write takes the kernel's lock of the file, and faults on its buffer before it sends a request. `waitForZeroing` probed the lock that its own caller held.
- **Fix** (`withInodeLockCheck`): a waiting fill reads the call and kernel stack of its thread. A write of the same file that is blocked in `fuse_direct_io` holds the lock, so the `fallocate` has zeroed its range.
  Without that evidence the fill waits as before. The check assumes that the program does not rebind the write's descriptor during the call.
- **Tests:** `TestWriteFromItsOwnMappingAfterAHolePunch` failed before, and passes on Linux 6.12 and 7.3. The first case now takes 0.3 s in 15 of 15 rounds.
- **What remains:** [two deadlocks without that evidence](open-fill-deadlocks-after-hole-punch.md).
