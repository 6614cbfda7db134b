# K32: mapped stores and overwrites escaped limits

- **Found by** the independent test of operations.
- **Symptom.** 128 MiB under a quota of 4 MiB. After a snapshot, a user's overwrites took root's reserve.
- **Cause.** Pages of holes were filled without bound while the owner was under the limit. Overwrites were taken to free their old blocks.
- **Fix.** Fills of holes use a credit. At its end the node publishes the dirty pages in the background and reads the exact usage; a fill that waited for that could deadlock. Charging fills as writes would refuse mere loads. Held blocks count against the volume.
- **Test.** `TestByteLimitBoundsMappedStoresAndAllowsSendfile`, `TestBlocksOfSnapshotsDoNotReduceTheReserve`.
- **Open.** The first fix dropped the pages, which [lost the data of reads](new-quota-drops-pinned-pages.md). Without the drop, stores to holes that were loaded earlier have no bound.
- **Fills during a renewal.** Fills of other files continued, so 32 threads stored 55 to 77 MiB under a limit of 4 MiB. They now retry every 20 ms until the renewal has ended.
  Pausing only the files that were already dropped still gave 21.25 MiB in 1 of 10 runs. Test: `TestByteLimitBoundsConcurrentStoresToManyMappings`.
- **Appends to held chunks.** They were not charged, so each could take 64 KiB of the reserve. Now they are, and those in a preallocation have [their own limit](new-preallocated-writes-after-snapshot.md).
  At the limit, such an append gets ENOSPC even if it adds no block. Test: `TestAppendsToChunksOfASnapshotLeaveTheReserve`.
