# K32: mapped stores and overwrites escaped limits

- **Found by** the independent test of operations.
- **Symptom.** 128 MiB under a quota of 4 MiB. After a snapshot, a user's overwrites took root's reserve.
- **Cause.** Pages of holes were filled without bound while the owner was under the limit. Overwrites were taken to free their old blocks.
- **Fix.** Fills of holes use a credit. At its end the node drops those pages in the background and reads the exact usage; a fill that waited for the drop could deadlock. Charging fills as writes would refuse mere loads. Held blocks count against the volume.
- **Test.** `TestByteLimitBoundsMappedStoresAndAllowsSendfile`, `TestBlocksOfSnapshotsDoNotReduceTheReserve`.
- **Cost.** An owner with a limit faults the pages of sparse files in again after each credit, of at least 8 MiB.
- **Fills during a drop.** Fills of other files continued, so 32 threads stored 55 to 77 MiB under a limit of 4 MiB. They now retry every 20 ms until the drop has ended, which
  lets it pass their locked pages. Pausing only the files that were already dropped still gave 21.25 MiB in 1 of 10 runs. Test: `TestByteLimitBoundsConcurrentStoresToManyMappings`.
- **Appends to held chunks.** They were not charged, so each could take 64 KiB of the reserve. Now they are, and those in a preallocation have [their own limit](new-preallocated-writes-after-snapshot.md).
  At the limit, such an append gets ENOSPC even if it adds no block. Test: `TestAppendsToChunksOfASnapshotLeaveTheReserve`.
