# K45: grow passed a node by, and a shared log could not be compacted

- **Found by** the independent test of operations.
- **Symptom.** After `grow`, an NBD node failed all writes and some reads. An overwrite of one byte in a log gave ENOSPC although 256 KiB were free.
- **Cause.** An NBD connection keeps its first size. A compaction took all appends at once.
- **Fix.** The member record has that size, and `grow` refuses to pass it. A compaction takes a quarter of the free blocks, and a call that waits for it makes up to four attempts while blocks are free. A smaller step only after ENOSPC failed in half of the runs, because the large attempts of other nodes took the blocks.
- **Test.** `TestGrowRefusesASizeThatAnNBDNodeCannotReach`, `TestSharedLogIsCompactedInStepsThatFit`, `TestSharedLogIsOverwrittenRightAfterAnotherAllocation`.
- **Cost.** One more read for each compaction while a limit applies.
- **Block devices.** One that was not rescanned went unnoticed. Each member now checks its size every 400 ms and reports a change, `grow` waits up to 5 s for the reports, and a join
  compares the size with the volume. Test: `TestGrowNoticesABlockDeviceThatWasNotRescanned`.
- **Writes beside a compaction.** A compaction takes the last free blocks again and again, so the bounded wait of another write could end with ENOSPC. That wait now repeats while the
  uncompacted appends become fewer, and the attempts of `endSharedAppend` pause for 1 s. On real processes, 1 of 32 runs failed, down from 6 of 24. Test: `TestAllocationWaitsOnlyForACompactionThatAdvances`.
  It costs two more reads of the store for each ENOSPC, and such a write can wait as long as the compaction.
- **Open.** The cause of the remaining failure, an overwrite of the log itself, was not found. Two compactions that each own a part of the free blocks would explain it.
  `TestWritesUseFreeSpaceBesideACompaction` and `TestSharedLogIsOverwrittenRightAfterAnotherAllocation` are expected to fail.
- **Since 0.6.0:** [this decision](../decisions/contended-blocks.md) replaces what is open above.
