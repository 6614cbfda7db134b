# A traced rename that had stalled got EBUSY (fixed)

- **Found by:** `TestTracedRenamesWaitForOtherKernelsInTurn`, which failed in 2 of 30 runs on a loaded machine, and in at least 8 of 60 with the race detector.
- **Cause:** two traced renames contended for their parent. One waited over 50 ms for the lock and got `ESTALE`, which used the kernel's only retry.
  The retry waited for the lock but not for the other rename's broadcast, so it met that under the kernel's locks and gave up after 2 s.
- **Fix:** after a stall, the retry of a traced or io_uring rename of a directory also reserves its turn, as it already did after a pending broadcast. 100 runs with the race detector pass.
- **Limits:** a reservation lasts 250 ms, so a longer wait for the lock can still end in `EBUSY` (E54). No test forces the stall.
