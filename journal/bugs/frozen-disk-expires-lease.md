# A frozen disk file cost its nodes their leases

- **Found by** an independent test with stalls of the disk.
- **Symptom.** During `fsfreeze` of the file system under the disk file, each writing node lost its lease, and its programs got EIO.
- **Cause.** `io_submit` ran as a raw system call. A write waits for a frozen file system even with `RWF_NOWAIT`, so the thread kept its Go processor and stopped the heartbeat.
- **Fix.** Writes use an ordinary system call.
- **Test.** `TestFrozenDiskFileKeepsTheLease`.
- **Cost.** A write can wake the runtime's monitor thread. That was not measured.
