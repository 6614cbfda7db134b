# A killed node cannot exit while an appender waits for another file system (fixed in part)

- **Found by** an independent check of recorded calls. 0.4.0 does not have it.
- **Symptom.** An append of over 1 MiB waits between its pieces for a page of another, stalled mount, and another node requests the file. After `SIGKILL`, threads of the node stay in `setxattr`, and `leasefs up` waits, until that mount answers. Other nodes take over as usual.
- **Cause.** `ProbeInodeLock` waits uninterruptibly for the kernel's inode lock, which the appender holds. The abort of this node's connection does not end the appender's wait.
- **Fix.** The probe starts only once the file's latest split write is no longer known to run: its thread has left the call, or its count of completed writes in `/proc` has changed.
  It would have waited that long in the kernel. `/proc` only delays the probe, which remains the proof that the call has ended. The original script then showed no probe, and a restart in 0.2 s.
- **Open.** An append by `io_submit`, io_uring or a hidden caller has no such count, and neither has a kernel without `CONFIG_TASK_IO_ACCOUNTING`. By reading, a probe can also
  queue behind a call whose first page is the stalled one, or that stalls after the probe has started. A probe in a helper process would cover all of these, and was not tried.
- **Tests.** `TestKilledNodeExitsWhileAnAppenderWaitsForAnotherMount` failed before. `TestKilledNodeExitsWhileASubmittedAppendWaitsForAnotherMount` is expected to fail.
