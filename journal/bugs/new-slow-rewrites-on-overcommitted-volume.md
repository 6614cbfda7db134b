# Each rewrite on an overcommitted volume took 1 s

- **Found by** the independent test of overcommitted volumes.
- **Symptom.** Sequential writes of 4 KiB with `fsync` took 1 s each, with over 200 MiB free. 0.4.0 takes 2 to 20 ms.
- **Cause.** The rewrite credit is a share of the unreserved blocks, which were negative. So each rewrite waited for the merge of the blocks that the previous one freed.
- **Fix.** While the volume is overcommitted, the credit is a share of the blocks that are neither stored nor held. Preallocated writes then need admission, which leaves room for it.
- **Test.** `TestRewritesUseTheFreeBlocksOfAnOvercommittedVolume`.
- **Unchanged.** If the preallocations just fit, rewrites still wait, because they must leave the reserved blocks free. With about 2 MiB unreserved, rewriting 238 MiB took over 100 s.
