# B62: a large fallocate got its healthy node fenced

- **Found by** the independent tests of file data and of the new preallocation code.
- **Symptom.** A punch of 100,000 extent blocks, or a preallocation of a sparse file of 64 TiB, outlasted another node's recall.
- **Cause.** The punch listed 64 extent blocks for each one, the preallocation read every absent one, and neither counted as progress.
- **Fix.** `visitExtentBlocks` lists each stored extent block once. Each of its steps, and each step of a truncation, extends a recall that waits for the file.
- **Test.** `TestFallocateSpendsNoTimeOnHoles`, `TestLongHolePunchExtendsARecall`.
