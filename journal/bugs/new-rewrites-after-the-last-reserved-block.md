# Rewrites in a restored preallocation were discarded once its last reserved block was stored

- **Found by** the independent test of overcommitted volumes, in 4 of 4 runs. 0.4.0 also discards them.
- **Symptom.** After a restore, four nodes filled their preallocations and rewrote random ranges, with about 31 MiB unreserved. `fsync` gave ENOSPC, and accepted writes were missing.
- **Cause.** The rewrite credit needs unwritten blocks or the announcement key, `meta.ClassPreallocation`. A restore deleted that key, and a `fallocate` that left much space free did not write it.
- **Fix.** The first `fallocate` of a volume creates the key, and a restore keeps it.
- **Test.** `TestRewritesAreKeptAfterTheLastReservedBlockIsStored`, `TestFirstPreallocationIsAnnouncedOnAnEmptyVolume`.
- **Cost.** At that first call, each node publishes its buffers and admits writes by credits for 3 s.
