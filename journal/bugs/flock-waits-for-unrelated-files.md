# A flock unlock waits for a dead reader of an unrelated file (open)

- **Found by:** an independent test of unlocks. It came with 0697f86.
- **How it showed:** a process that wrote nothing released a private `flock` in 7.2 s instead of 6 ms, because a paused node had another process's log open.
- **Cause:** no request shows which processes share a `flock` or OFD lock, so its end publishes all of the node's files and waits for their readers.
- **Not fixed:** no fix was tried. Publishing only the locker's files would let the next holder miss the writes of a child that has inherited the lock, which is worse.
- **Test:** `TestFlockUnlockDoesNotWaitForTheReaderOfAnUnrelatedFile`, an expected failure.

## After an unrelated short write (fixed)

- **Found by:** an independent test of unlocks and unmounts. It came with a654588.
- **How it showed:** an 8 MiB write returned 4 MiB, because its source mapping was truncated, and the process stayed idle. An unrelated `flock` unlock took 4.3 s instead of 0.02 s.
- **Cause:** no request marks the end of a call that `EFAULT` cuts short. `syncBufferBetweenCalls` waits for its next piece until the buffer is published for its age.
- **Fix:** after 50 ms the unlock probes the kernel's lock of the file, as a recall does. The probe's request proves the end of the call. The original script's slowest unlock then took 0.06 s.
- **Test:** `TestFlockUnlockDoesNotWaitAfterAnUnrelatedShortWrite` failed before.
