# A large write is cut short although no other node writes

- **Found by:** independent test of the fixes of [B45 and K27](b45-k27-split-writes.md), which caused both cases.
- **How it showed:** 35 of 580 writes of 3 MiB were short beside the local removal of the file's other hard links, and 11 of 485 beside two nodes' renames over it.
  Two nodes that each wrote from a mapping
  of the other's file blocked for 20 s, and then wrote only a part.
- **Cause:** the counter that stood for a loss of the lock also advances with each edit of the record. In the second case each node kept its lock for a
  piece whose page fault needed the other lock, and any release cut the write.
- **Fix** (`vfs/split_append.go`): releases have their own counter. An overwrite that makes no progress for 250 ms beside a stalled fill releases its lock,
  and continues unless the file was modified meanwhile.
- **Test:** `TestLargeWritesAreNotCutWithoutAnotherWriter`.
- **Cost:** such an overwrite is short if another node writes to the file. An append keeps its lock for 20 s, because a cut would tear a record.
