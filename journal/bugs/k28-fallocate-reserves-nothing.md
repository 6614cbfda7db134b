# K28: fallocate held no space

- **Found by** a check of the promises, and admitted by the docs.
- **Symptom.** A write inside the range got ENOSPC.
- **Cause.** The call only compared its length with the free space.
- **Fix.** The inode records the ranges, whose unwritten blocks count as used; see [space.md](../space.md#fallocate).
- **Test.** `TestOtherWritesLeaveThePreallocatedSpace`.
- **Same mistake.** A large call made other nodes publish their buffers, but not their stores to mapped holes. They now write those pages back; dropping them
  [lost the data of reads](new-quota-drops-pinned-pages.md). Test: `TestLargeFallocatePublishesTheMappedStoresOfOtherNodes`.
- **Open.** [Writes after a snapshot](new-preallocated-writes-after-snapshot.md) can get ENOSPC in two cases.
