# A repeated recovery took its own stamp for lost commits

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `snapshot restore` was killed after its disk stamp, and repeated. All 20 files from 0.4 then gave `EIO`, although the store was intact.
- **Cause:** any stamp above the store's generation set `MayHaveReusedBlocks`.
- **Fix:** a recovery adds 2^32 to the generation, and a member adds 1 before it writes data. So a lead of an exact multiple of 2^32 proves that only recoveries have run. An open member slot cancels that proof, because a recovery can overwrite the stamp of a concurrent join. A recovery that has found lost writes adds one more, so that its stamp proves nothing.
- **Test:** `TestOnlyAMemberOfAnotherStoreCopyCountsAsLostWrites`.
- **Cost:** one more read of the member slots in a repeated recovery. No format changes.
- **Rejected or left open:** committing the verdict before the stamp needs a new key, because a change of the volume record hides a restore. It would also reuse a verdict from before a concurrent join. Comparing generations modulo 2^32 in both directions is unsafe: the stamps of another copy's members can hide in the lead that the store has over the disk.
