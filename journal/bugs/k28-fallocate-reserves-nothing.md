# K28: fallocate held no space

- **Found by** a check of the promises, and admitted by the docs.
- **Symptom.** A write inside the range got ENOSPC.
- **Cause.** The call only compared its length with the free space.
- **Fix.** The inode records the ranges, whose unwritten blocks count as used; see [space.md](../space.md#fallocate).
- **Test.** `TestOtherWritesLeaveThePreallocatedSpace`.
- **Open.** A write before the end of the data in a chunk that a snapshot holds is an overwrite, and can get ENOSPC. `TestFirstWritesUseAPreallocationAfterASnapshot` is expected to fail. The first version admitted overwrites of held blocks, which then took root's reserve. A chunk does not record which of its bytes are padding, so a reservation would have to cover every partly written file twice at each snapshot.
