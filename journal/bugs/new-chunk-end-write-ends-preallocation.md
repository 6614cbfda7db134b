# A write to the end of a chunk ended its preallocation

- **Found by** the independent test of the operator's tools.
- **Symptom.** A `fallocate` of 64 KiB, a write of its last 100 bytes, and root fills the volume. A write at offset 0 was accepted, `fsync` gave ENOSPC, and the file was marked.
- **Cause.** A chunk is stored from its start, and does not record which bytes are padding. Once no reserved block of the volume was unwritten, root's writes left no room for the copy that a rewrite needs.
- **Fix.** From its first `fallocate` on, a volume keeps that room, and the rewrite credit bounds its use. An earlier attempt kept it on every volume, and failed 27 tests. Recording the padding needs a new format.
- **Same mistake.** Root's writes to padding that a snapshot holds were accepted without a limit. Now the `write` that does not fit is refused.
- **Test.** `TestFirstWritesUseAPreallocationAfterWritesToChunkEnds`, `TestPaddingOfPreallocationsIsWrittenOnAFullVolume`, `TestAcceptedWritesToPaddingThatASnapshotHoldsAreKept`.
- **Cost.** On such a volume root cannot use the last 0.25%, or up to 1.5% of a small one, and users lose up to 32 MiB, also after the preallocated files are deleted.
