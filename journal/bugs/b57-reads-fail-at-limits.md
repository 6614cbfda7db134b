# B57: page fills failed at limits, and a quota cut an append

- **Found by** the independent tests of file data, histories, deployment and backup.
- **Symptom.** `sendfile` of a hole gave EDQUOT. An append of 3 MiB stored 2 MiB.
- **Cause.** Each fill through a writable descriptor counted as a mapping. Each piece of an append was admitted alone.
- **Fix.** A fill for a splice is not refused. The first piece admits the whole call.
- **Test.** `TestByteLimitBoundsMappedStoresAndAllowsSendfile`, `TestByteLimitRefusesASplitAppendAsAWhole`.
- **Open.** A fill needs a lock. That needs the compaction of shared appends, which fails on a full volume or beside a damaged last chunk, and a key, which etcd refuses at its quota. No fix was built. A fill without a lock would leave pages that no recall drops. A shared lock beside uncompacted appends would give wrong sizes and data, because code under a lock takes both from the record, which a compaction replaces without a recall. `TestSendfileReadsASharedLogOnAFullVolume`, `TestSendfileReadsASharedLogWithADamagedLastChunk` and `TestSendfileReadsAtTheQuotaOfEtcd` are expected to fail.
