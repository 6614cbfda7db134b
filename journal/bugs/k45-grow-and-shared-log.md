# K45: grow passed a node by, and a shared log could not be compacted

- **Found by** the independent test of operations.
- **Symptom.** After `grow`, an NBD node failed all writes and some reads. An overwrite of one byte in a log gave ENOSPC although 256 KiB were free.
- **Cause.** An NBD connection keeps its first size. A compaction took all appends at once.
- **Fix.** The member record has that size, and `grow` refuses to pass it. A compaction takes what fits the free blocks. A smaller step only after ENOSPC failed in half of the runs, because the large attempts of other nodes took the blocks.
- **Test.** `TestGrowRefusesASizeThatAnNBDNodeCannotReach`, `TestSharedLogIsCompactedInStepsThatFit`.
- **Cost.** One more read for each compaction while a limit applies.
- **Open.** A block device that was not rescanned goes unnoticed. An overwrite can get ENOSPC while another node's compaction holds the last free blocks.
