# Writes right after an overcommitting restore were still accepted, and then discarded

- **Found by** the independent test of overcommitted volumes.
- **Symptom.** Several nodes wrote to root's restored preallocations right after their start. In 8 of 18 runs, `fsync` gave ENOSPC after 44 to 125 MiB of accepted writes per file.
- **Cause.** The count commits its complete cursor with an unmerged usage log. A poll read that cursor and merged counters without preallocations, so its node admitted every write for 500 ms.
- **Fix.** On a volume with snapshots, a node concludes that it is not overcommitted only from the counters plus the logs: at its first poll, and whenever it leaves that state.
- **Test.** `TestOvercommitIsDetectedBeforeTheCountIsMerged`.
- **Cost.** One read of the usage logs in those polls.
- **Later.** During the count, the limit applied only to the counted files, so [the restore now counts](new-writes-before-the-count-of-a-restore.md).
