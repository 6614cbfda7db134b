# A page fault or direct write through a lost lock waits forever

- **Found by:** independent random fault test. The fix of [B8](b8-changes-after-lost-lock.md) had introduced it, so no release has it.
- **How it showed:** after a fence, a lock's holder faulted on its mapping of the locked file, or wrote with `O_DIRECT`. The call hung, and so did other nodes' changes of the file.
- **Cause:** before a refusal, the node waited for the file's pending closes. That includes every background request of the file, so the request waited for itself.
- **Fix:** the check waits for no reply. It only lets the device's queue drain, and a RELEASE counts from its arrival. The other caller of
  `WaitForCloses`, the table of advisory locks, does not use it for a fill or a write.
- **Test:** `TestFaultAndDirectWriteThroughALostLockFail` hung before.
- **Cost:** while the kernel holds a RELEASE back behind other requests, a hidden caller can get `EIO` just after its close.
