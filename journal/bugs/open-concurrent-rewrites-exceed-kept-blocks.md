# Concurrent rewrites can exceed the blocks that a small volume keeps (open)

- **Found by** a test of the fix of [chunk ends](new-chunk-end-write-ends-preallocation.md), in 3 of 3 runs on 128 MiB, and 0 of 3 on 512 MiB.
- **Symptom.** Root fills the volume. Four nodes then write 1 MiB at a time to the padding of their preallocations. `write` and `fsync` give ENOSPC, and unsynced writes are discarded.
- **Cause.** The rewrite credit covers at least one write on each node, and four of them exceed the 2 MiB that the volume keeps.
- **No fix was tried.** Refusing a write beyond the node's share would fail writes that fit while the other nodes are idle. A fix needs a lock that lets one node at a time exceed its share.
- **Test.** `TestConcurrentRewritesBeyondTheKeptBlocksAreKept` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/contended-blocks.md) replaces what is open above.
