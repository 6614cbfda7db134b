# A fallocate after a snapshot reserved no copy of a held chunk

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** 300 files of 60,000 bytes, a snapshot, a `fallocate` of 128 KiB on each, then a full volume: 232 of 300 writes to the reserved ranges got ENOSPC. Nothing was lost.
- **Cause.** `Snapshot.PartialChunkBlocks` counted only the ranges that existed at the snapshot.
- **Fix.** `fallocate` counts the held blocks of the chunks that it makes partial, needs room for them, and adds them to that count of each complete snapshot.
  Commit 83f7fbe copied those chunks instead, and was undone: with 60,000 of them it kept the file's lock for 20 s, and a damaged one gave `EIO`. The count takes 0.24 s for as many.
- **Test.** `TestFirstWritesUseAPreallocationThatFollowsASnapshot`, `TestFallocateReservesCopiesOfHeldChunksOnce`, `TestFallocateIsRefusedWithoutRoomForCopiesOfHeldChunks`.
- **Cost.** A `fallocate` that extends a partly stored chunk reads the holds of its area. If the chunk is held, it takes a commit for each snapshot. The count falls only with the snapshot's deletion.
- **Open.** A snapshot that is being created during the call does not get the count. That comes from reading the code.
