# Mapped stores of several nodes to an overcommitted preallocation were discarded

- **Found by** the independent test of overcommitted volumes, in 7 of 10 runs with four nodes. 0.4.0 also discards them.
- **Symptom.** After an overcommitting restore, each node stored sequentially to its own preallocation. Up to 250 MiB were accepted where 239 MiB fit, and `fsync` gave ENOSPC.
- **Cause.** `AdmitPageFill` granted each node at least 8 MiB, whatever remained. Four such credits exceed the 16 MiB that a volume of 512 MiB keeps.
- **Fix.** Beside preallocations, the minimum credits of all nodes add up to at most a quarter of the kept blocks. That also covers stores to holes.
- **Test.** `TestMappedStoresOfSeveralNodesAreKeptOnAnOvercommittedVolume`.
- **Cost.** More writebacks near a limit, on a small volume or with many nodes.
