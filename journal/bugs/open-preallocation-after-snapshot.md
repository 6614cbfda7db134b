# A fallocate after a snapshot reserves no copy of a held chunk (open)

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** 300 files of 60,000 bytes, a snapshot, a `fallocate` of 128 KiB on each, then a full volume: 232 of 300 writes to the reserved ranges got ENOSPC. Nothing was lost.
- **Cause.** `Snapshot.PartialChunkBlocks` counts the ranges that exist at the snapshot. A later `fallocate` charges the unwritten blocks, but not the copy of a
  partly written chunk that the snapshot holds.
- **Attempt.** Commit 83f7fbe had `fallocate` copy such chunks, and the test passed. An independent test of that fix found two regressions, so it was undone:
  the copy kept the file's lock, and another node's write waited 20 s with 60,000 partial chunks and 95 s with 250,000; and a damaged chunk made `fallocate` fail with `EIO`.
- **Second attempt.** Commit 1cf5ae2 added those blocks to the count of each snapshot, and the test passed. An independent test of that fix found two regressions, so it was undone too.
  Concurrent calls competed for the snapshot records under their files' locks: with 62 snapshots and 840 threads, two of three healthy nodes were fenced, in 3 of 3 runs.
  And the count never fell: 3,500 rounds of `fallocate` and `ftruncate` on one small file reserved 200 MiB. A count in the inode's usage, which a release would subtract, was not tried.
- **Test.** `TestFirstWritesUseAPreallocationThatFollowsASnapshot` is expected to fail.
