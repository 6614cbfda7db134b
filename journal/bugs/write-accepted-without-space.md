# A buffered write is accepted on a full volume

- **Found by** an independent test of pipeline idioms.
- **Symptom.** On a full volume, 14 of 20 jobs of the form `PROGRAM > out && touch done` exited with 0, and another node read 0 bytes. 0.4.0 has it too.
- **Cause.** Blocks were allocated at the publication. Its `ENOSPC` went to the FLUSH of an exit or `dup2`, whose result the kernel discards.
- **Fix.** A write first adds the blocks of its chunks to its buffer's `alloc.Reservation`, which is a count within the node's own areas. No other allocation takes
  them, and their areas are not released. A write that cannot get them publishes the buffer, waits for reclamation, and then fails with `ENOSPC`. The earlier writes are kept.
  The descriptor fails and the file is marked as before, because `exit` drops the error of stdio's last write. Shared appends reserve one more chunk, for a publication under the lock.
- **Cost.** The claim of an area moves from the publication to the write, which can now wait for space. An idle node keeps an area until its buffer is published.
  From 85% of use, it publishes its buffers when the area is due for release. A shared append can fail with 64 KiB still free.
- **Still open.** The writeback of a mapping reserves nothing. Neither does the second copy of shared appends whose gate closes during their disk write, nor the compaction that must then precede them.
  A full key store also still fails the publication.
- **Tests.** `internal/vfs/write_space_test.go`. Expected to fail: `TestAcceptedWriteIsKeptWhenTheStoreIsFull` and `TestSharedAppendIsKeptWhenItsGateClosesBesideAnotherWriter`.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
