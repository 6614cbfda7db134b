# Mapped stores of several nodes to an overcommitted preallocation are discarded (open)

- **Found by** the independent test of overcommitted volumes, in 7 of 10 runs with four nodes, and 0 of 3 with two. 0.4.0 also discards them.
- **Symptom.** After an overcommitting restore, each node stores sequentially to its own preallocation, and loads no page earlier. Up to 250 MiB are accepted where 239 MiB fit, and `fsync` gives ENOSPC.
- **Cause,** from reading the code. `AdmitPageFill` grants each node at least `minFillCredit`, 8 MiB, whatever remains. Four such credits exceed `getKeptBlocks`, which is 16 MiB on a volume of 512 MiB.
- **No fix has landed,** and none was tried. The minimum could be limited to the node's share of the kept blocks while the volume is overcommitted, at the cost of more writebacks.
- **Test.** `TestMappedStoresOfSeveralNodesAreKeptOnAnOvercommittedVolume` is expected to fail.
