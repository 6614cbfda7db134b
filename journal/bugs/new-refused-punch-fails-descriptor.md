# A refused hole punch made its descriptor fail

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** On a full volume with a snapshot, a `PUNCH_HOLE` gets ENOSPC. Later reads and `fsync` on that descriptor get it too, although no write was lost.
- **Cause.** `discardBuffer` fails the file's writable handles also if the buffer held only the change of a call that reports the error itself.
- **Fix.** `modifyContent` publishes all earlier changes first, and then sets `inode.isModifying`. ENOSPC in that state fails only the call, also for a truncation or any other `fallocate`.
- **Test.** `TestDescriptorIsReadableAfterARefusedHolePunch`, and `TestHolePunchThatASnapshotKeepsFromFreeingSpaceChangesNothing`, which now uses the punching handle.
