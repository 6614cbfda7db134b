# B72: reads grow the store's cache, and a merge hides cold keys

- **Found by:** independent tests of the key store and of recovery.
- **How it showed:** without writes, 2,400 reads took a replica with a 48 MiB cache to 1.6 GiB. After deletions, 71 of 1,500 cold writes were not
  preloaded.
- **Cause:** only a checkpoint evicts, and none ran without writes. `removeBelow` did not update the parent's gap bit after a merge.
- **Fix:** a cache over its budget gets a checkpoint, and readers add nothing beyond twice the budget. The merge updates the bit.
- **Test:** `TestReadsAloneKeepTheCacheWithinItsBudget`, `TestMergedNodesKeepTheirUnknownGaps`.
