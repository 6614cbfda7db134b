# A write to the end of a chunk ends its preallocation (open)

- **Found by** the independent test of the operator's tools.
- **Symptom.** A `fallocate` of 64 KiB, a write of its last 100 bytes, and root fills the volume. A write at offset 0 is accepted, `fsync` gives ENOSPC, and the file is marked. No synced data is lost.
- **Cause.** A chunk is stored from its start, and does not record which bytes are padding. Once no reserved block of the volume is unwritten, root's writes leave no room for the copy that a rewrite needs.
- **Attempt.** With that room always kept, the test passed. But all of root's writes to a nearly full volume then need admission, the reserve shrinks, and 27 tests of `internal/vfs` failed, so it was not landed.
  Recording the padding of each chunk needs a new format, and was not tried.
- **Test.** `TestFirstWritesUseAPreallocationAfterWritesToChunkEnds` is expected to fail.
