# Rewrites in a restored preallocation are discarded once its last reserved block is stored (open)

- **Found by** the independent test of overcommitted volumes, in 4 of 4 runs, and 0 of 3 that left reserved blocks unwritten. 0.4.0 also discards them.
- **Symptom.** After a restore, four nodes fill their preallocations and rewrite random ranges, with about 31 MiB unreserved. `fsync` gives ENOSPC, and accepted writes are missing.
- **Cause,** from reading the code. `limitsRewrites` needs unwritten blocks or the announcement key, `meta.ClassPreallocation`. A restore deletes that key, so after the last first write nothing bounds the second copies of rewritten chunks. A `fallocate` that leaves much space free does not write the key either.
- **No fix has landed,** and none was tried. The rewrite credit could apply on every nearly full volume, which would delay overwrites there. A smaller change would write the key in the restore.
- **Test.** `TestRewritesAreKeptAfterTheLastReservedBlockIsStored` is expected to fail.
