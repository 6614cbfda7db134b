# A release counted a timeout as the end of a hole punch

- **Found by:** reading the [fix for punched ranges](b3-writeback-undoes-write.md). An independent test of hole punches then showed it on mounts: with a caller that got little CPU, 0.4.0 lost another node's synced write in 73 of 87 rounds.
- **Symptom:** the kernel could zero a page that had another node's later write, and writeback would save the zeros.
- **Cause:** after 5 s, the node released its lock without proof that the kernel had applied the reply to the `fallocate`.
- **Fix** (`vfs/content_change.go`): the release still ends that deadlock. But if the file has changed since, a fill of the zeroed range waits for the proof, and fails after 30 s.
- **Rejected:** a release without a timeout. A rename can hold the kernel's lock and wait for the recalling node, which would fence a healthy one.
- **Test:** `TestFillWaitsForAHolePunchThatOutlastedItsLock`, with a kernel whose lock stays held. It failed before.
- **Cost:** such a fill gives `SIGBUS` if the kernel's lock of the file stays held for those 30 s. It [deadlocks](open-fill-deadlocks-after-hole-punch.md) for up to 90 s if the holder needs its page.

## The same mistake at other ends of the lock

Reading showed that only the timeout made fills wait. A fence did not, and nor did a release while the file had only write-only descriptors, although a reader can open it before the kernel has zeroed the range.
Both now call `noteUnappliedZeroing`. Those two cases of `TestFillWaitsForAHolePunchAfterAnyEndOfItsLock` failed before.
The independent test showed the write-only case on mounts. Another node's synced write was silently lost in 76 of 88 rounds before this fix, and in 0 of 112 with it.
