# K45: grow passed a node by, and a shared log could not be compacted

- **Found by** the independent test of operations.
- **Symptom.** After `grow`, an NBD node failed all writes and some reads. An overwrite of one byte in a log gave ENOSPC although 256 KiB were free.
- **Cause.** An NBD connection keeps its first size. A compaction took all appends at once.
- **Fix.** The member record has that size, and `grow` refuses to pass it. A compaction takes a quarter of the free blocks, and a call that waits for it makes up to four attempts while blocks are free. A smaller step only after ENOSPC failed in half of the runs, because the large attempts of other nodes took the blocks.
- **Test.** `TestGrowRefusesASizeThatAnNBDNodeCannotReach`, `TestSharedLogIsCompactedInStepsThatFit`, `TestSharedLogIsOverwrittenRightAfterAnotherAllocation`.
- **Cost.** One more read for each compaction while a limit applies.
- **Block devices.** One that was not rescanned went unnoticed. Each member now checks its size every 400 ms and reports a change, `grow` waits up to 5 s for the reports, and a join
  compares the size with the volume. Test: `TestGrowNoticesABlockDeviceThatWasNotRescanned`.
- **Open.** A write can get ENOSPC while a compaction reuses the last free blocks. The repeated attempts shared one failed wait for the owners of areas, so they now pause for 1 s. In the simulated case that
  reduced the failures from 9 of 80 to 0 of 120, but 3 of 30 runs on real processes still failed. `TestWritesUseFreeSpaceBesideACompaction` and `TestSharedLogIsOverwrittenRightAfterAnotherAllocation` are expected to fail.
