# K45: grow passed a node by, and a shared log could not be compacted

- **Found by** the independent test of operations.
- **Symptom.** After `grow`, an NBD node failed all writes and some reads. An overwrite of one byte in a log gave ENOSPC although 256 KiB were free.
- **Cause.** An NBD connection keeps its first size. A compaction took all appends at once.
- **Fix.** The member record has that size, and `grow` refuses to pass it. A compaction takes a quarter of the free blocks, and a call that waits for it makes up to four attempts while blocks are free. A smaller step only after ENOSPC failed in half of the runs, because the large attempts of other nodes took the blocks.
- **Test.** `TestGrowRefusesASizeThatAnNBDNodeCannotReach`, `TestSharedLogIsCompactedInStepsThatFit`, `TestSharedLogIsOverwrittenRightAfterAnotherAllocation`.
- **Cost.** One more read for each compaction while a limit applies.
- **Open.** A block device that was not rescanned goes unnoticed, because its size at the join would refuse each growth of a mounted volume. A record that follows rescans was not built. A write can get ENOSPC while a compaction reuses the last free blocks: in a directed test, steps of a quarter alone failed 16 of 20 runs, and with the repeated attempts 9 of 40 on a smaller volume. `TestGrowNoticesABlockDeviceThatWasNotRescanned` and `TestWritesUseFreeSpaceBesideACompaction` are expected to fail.
