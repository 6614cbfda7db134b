# Preallocated writes stalled and failed on a full volume with a snapshot

- **Found by** the independent test of the fixes of preallocation.
- **Symptom.** About 170 of 512 writes in 70 s, against all in 11 s without the snapshot. Writes before the end of a chunk's data got ENOSPC.
- **Cause.** Completing a chunk that a snapshot holds takes a second copy of its stored blocks. Nothing reserved or charged that copy, so the copies used up the
  slack, in which the rewrite credit shrank to one write, and then the blocks of other preallocations.
- **Fix.** A snapshot records the blocks of its partly written, preallocated chunks, and other writes leave as many free. Every copy of a held chunk is charged: those of
  partial chunks against a higher limit, which leaves the reserve and other preallocations free. The 512 writes take 4 s.
- **Test.** `TestFirstWritesUseAPreallocationAfterASnapshot`, `TestPartialChunksOfASnapshotAreCompletedOnAFullVolume`, `TestPartialChunksOfALateSnapshotLeaveOtherPreallocations`.
- **Cost.** With a snapshot and unwritten blocks, each poll and renewal also reads the snapshot records. Users can write up to 32 MiB less beside preallocations.
- **Open.** The `write` gets ENOSPC, and earlier ones are kept, in two cases. The volume can lack the room at the snapshot; refusing that snapshot would also refuse the one
  before a restore. A chunk that is stored up to its end does not record which bytes are padding.
  `TestFirstWritesUseAPreallocationAfterASnapshotOfAFullVolume` and `TestFirstWritesUseAPreallocationAfterASnapshotOfChunkEnds` are expected to fail.
