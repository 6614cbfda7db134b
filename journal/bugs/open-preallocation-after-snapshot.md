# A fallocate after a snapshot reserves no copy of a held chunk (open)

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** 300 files of 60,000 bytes, a snapshot, a `fallocate` of 128 KiB on each, then a full volume: 232 of 300 writes to the reserved ranges got ENOSPC. Nothing was lost.
- **Cause.** `Snapshot.PartialChunkBlocks` counts the ranges that exist at the snapshot. A later `fallocate` charges the unwritten blocks, but not the copy of a
  partly written chunk that the snapshot holds.
- **Fix.** None was attempted. `fallocate` would have to copy such chunks, or add their blocks to a count that other writes leave free.
- **Test.** `TestFirstWritesUseAPreallocationThatFollowsASnapshot` is expected to fail.
