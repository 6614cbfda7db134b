# Closes and starts of children were slow beside many outputs or threads

- **Found by** a model tester (E350, E351 and E352).
- **Symptom:** starting a child beside 1,000 outputs took 7 s, and cutadapt with 384 barcodes over 240 s. A close took 13 ms beside 3,000 outputs, and 55 ms beside 4,000 threads.
- **Cause:** each FLUSH read all descriptors of the closer and of its parent, and the children of each thread.
- **Fix:** one descriptor at a known number proves that a close is not the last. Where the search would cost more than a commit, the node [holds the caller](../decisions/cost-of-the-last-close.md#a-constant-cost) until the kernel has released the file.
- **Tests:** `TestStartOfAChildCostsLittleForEachOpenOutput`, `TestCloseOfASingleThreadCostsLittleBesideManyOutputs`, and `TestLastCloseIsExactBesideACostlyTable` with the other tests of its file.
- **Cost:** a held close takes a second commit, and no debugger can attach meanwhile. A process with several threads is not held, so E351 remains for it, as does E352. E420 has the other closes that cannot be held.
