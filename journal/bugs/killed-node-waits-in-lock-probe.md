# A killed node cannot exit while an appender waits for another file system (open)

- **Found by** an independent check of recorded calls. 0.4.0 does not have it.
- **Symptom.** An append of over 1 MiB waits between its pieces for a page of another, stalled mount, and another node requests the file. After `SIGKILL`, threads of the node stay in `setxattr`, and `leasefs up` waits, until that mount answers. Other nodes take over as usual.
- **Cause.** `ProbeInodeLock` waits uninterruptibly for the kernel's inode lock, which the appender holds. The abort of this node's connection does not end the appender's wait.
- **Fix.** None was tried, for lack of time. The probe could run in a helper process, such as the watchdog. It cannot be removed, because it is the proof that a split write has ended.
- **Test.** `TestKilledNodeExitsWhileAnAppenderWaitsForAnotherMount`, expected to fail.
