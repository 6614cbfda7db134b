# B57: page fills failed at limits, and a quota cut an append

- **Found by** the independent tests of file data, histories, deployment and backup.
- **Symptom.** `sendfile` of a hole gave EDQUOT. An append of 3 MiB stored 2 MiB.
- **Cause.** Each fill through a writable descriptor counted as a mapping. Each piece of an append was admitted alone.
- **Fix.** A fill for a splice is not refused. The first piece admits the whole call.
- **Test.** `TestByteLimitBoundsMappedStoresAndAllowsSendfile`, `TestByteLimitRefusesASplitAppendAsAWhole`.

## Shared logs

- **Symptom.** On a full volume, or beside a damaged last chunk, `sendfile` of a shared log failed and its mappings gave SIGBUS, although `read` worked.
- **Cause.** A fill needs a lock, and a lock needs the compaction of all appends.
- **Fix** (`vfs/page_lock.go`). After such a failure the fill takes a page lock: the key of a shared lock on the file with its gate closed. It covers only the size and the
  kernel's pages, and the fill reads from a view. An ordinary shared lock would give wrong sizes and data, because code under it takes both from the record, which a compaction replaces without a recall.
- **Test.** `TestSendfileReadsASharedLogOnAFullVolume`, `TestSendfileReadsASharedLogWithADamagedLastChunk`, `TestChangesDropThePagesOfAnUncompactedLog`, `TestAppendThroughAnEarlierHandleEndsAPageLock`,
  `TestPageLockOfAClosedFileIsReleased`.
- **Cost.** The first fill waits until the compaction has failed, which takes seconds on a full volume. Each fill under a page lock reads the store.

## Open

- While the reading node has the log open with `O_RDWR`, its pages can be dirtied without a request, so they need the exclusive lock and the compaction.
  `TestSendfileReadsADamagedSharedLogThroughAWritableDescriptor` is expected to fail.
- At its quota, etcd refuses the key of any lock. Pages without a key would get no recall once the alarm is cleared, and so could be stale. `TestSendfileReadsAtTheQuotaOfEtcd` is expected to fail.
