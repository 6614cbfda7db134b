# A release counted a timeout as the end of a hole punch

- **Found by:** reading the [fix for punched ranges](b3-writeback-undoes-write.md). No run on a mount has shown it.
- **Symptom:** the kernel could zero a page that had another node's later write, and writeback would save the zeros.
- **Cause:** after 5 s, the node released its lock without proof that the kernel had applied the reply to the `fallocate`.
- **Fix** (`vfs/content_change.go`): the release still ends that deadlock. But if the file has changed since, a fill of the zeroed range waits for the proof, and fails after 30 s.
- **Rejected:** a release without a timeout. A rename can hold the kernel's lock and wait for the recalling node, which would fence a healthy one.
- **Test:** `TestFillWaitsForAHolePunchThatOutlastedItsLock`, with a kernel whose lock stays held. It failed before.
- **Cost:** such a fill gives `SIGBUS` if the kernel's lock of the file stays held for those 30 s.

## The same mistake at other ends of the lock

Reading showed that only the timeout made fills wait. A fence did not, and nor did a release while the file had only write-only descriptors, although a reader can open it before the kernel has zeroed the range.
Both now call `noteUnappliedZeroing`. Those two cases of `TestFillWaitsForAHolePunchAfterAnyEndOfItsLock` failed before. No run on a mount has shown them.
