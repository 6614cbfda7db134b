# `st_blocks` in a snapshot mount omitted preallocations

- **Found by** the independent test of the operator's tools.
- **Symptom.** A file had 4,672 blocks in the volume, and 8 in its snapshot.
- **Cause.** The snapshot mount counted only the blocks of chunks.
- **Fix.** It uses `CountChargedBlocks`, as a node does.
- **Test.** `TestSnapshotCountsPreallocatedBlocks`.
