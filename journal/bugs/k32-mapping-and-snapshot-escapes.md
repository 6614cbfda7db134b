# K32: mapped stores and overwrites escaped limits

- **Found by** the independent test of operations.
- **Symptom.** 128 MiB under a quota of 4 MiB. After a snapshot, a user's overwrites took root's reserve.
- **Cause.** Pages of holes were filled without bound while the owner was under the limit. Overwrites were taken to free their old blocks.
- **Fix.** Fills of holes use a credit. At its end the node drops those pages in the background and reads the exact usage; a fill that waited for the drop could deadlock. Charging fills as writes would refuse mere loads. Held blocks count against the volume.
- **Test.** `TestByteLimitBoundsMappedStoresAndAllowsSendfile`, `TestBlocksOfSnapshotsDoNotReduceTheReserve`.
- **Cost.** An owner with a limit faults the pages of sparse files in again after each credit, of at least 8 MiB.
- **Open.** Fills of other files continue during a drop: 32 threads stored 55 to 77 MiB under a limit of 4 MiB. A write that only extends a held chunk within its reserved or stored blocks is not charged, so each partly filled chunk can take 64 KiB of the reserve for each snapshot. Charging it was built first, and [refused writes inside preallocations](new-write-in-preallocation-refused.md). `TestByteLimitBoundsConcurrentStoresToManyMappings` and `TestAppendsToChunksOfASnapshotLeaveTheReserve` are expected to fail.
