# A fallocate after a snapshot reserved no copy of a held chunk

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** 300 files of 60,000 bytes, a snapshot, a `fallocate` of 128 KiB on each, then a full volume: 232 of 300 writes to the reserved ranges got ENOSPC. Nothing was lost.
- **Cause.** `Snapshot.PartialChunkBlocks` counts the ranges that exist at the snapshot. A later `fallocate` charges the unwritten blocks, but not the copy of a
  partly written chunk that the snapshot holds.
- **Fix** (`vfs/preallocation_copy.go`). `fallocate` admits and copies such chunks before it reserves the range.
- **Test.** `TestFirstWritesUseAPreallocationThatFollowsASnapshot`, `TestPreallocationKeepsTheContentOfTheChunksThatItCopies`.
- **Cost.** `fallocate` lists the range's extents once more. A partly stored chunk in it costs a read of the store; with a snapshot each one does, and is rewritten if it is held.
  The copies remain if the reservation is then refused.
