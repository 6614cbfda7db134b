# The leader reused the memory of running writes when its backlog was full

- **Found by:** a model that tested 0.6.0 (store 2). 0.5.0 has it too.
- **How it showed:** while both followers' disks stalled, the leader panicked once 64 MiB of writes were waiting.
- **Cause:** `flushResponses` passed parts of its caller's slice to goroutines. After a rejection the event loop had already filled that slice with new proposals, so those were released to the pool while they ran.
- **Could replicas diverge?** Yes. The leader applies a write from the request that it has parsed, and the followers from the log. `TestReuseOfAProposalsParserMakesReplicasDiverge` shows two engines with different keys
  after one entry. No run of real replicas showed that: the released request has no call, so the leader panicked first.
- **Fix:** each goroutine gets a copy of its eight pointers. The backlog's bound is unchanged.
- **Tests:** `TestRejectionFlushesNoLaterProposalOfItsSlice`, and `TestReplicasStayEqualWhileAFullBacklogRejectsWrites`, which compares all replicas after 20,000 rejections. Both fail without the fix.
- **Cost:** one allocation of 64 bytes for each goroutine.
