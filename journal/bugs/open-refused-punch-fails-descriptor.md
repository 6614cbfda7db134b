# A refused hole punch makes its descriptor fail (open)

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** On a full volume with a snapshot, a `PUNCH_HOLE` gets ENOSPC. Later reads and `fsync` on that descriptor get it too, although no write was lost.
- **Cause.** `discardBuffer` fails the file's writable handles also if the buffer held only the change of a call that reports the error itself.
- **Fix.** None was attempted. The buffer would have to tell such a change from attributes whose call has already returned.
- **Test.** `TestDescriptorIsReadableAfterARefusedHolePunch` is expected to fail.
