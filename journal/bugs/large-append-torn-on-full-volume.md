# A large append leaves a partial record on a full volume

- **Found by** an independent test of full volumes.
- **Symptom.** An append of 8 MiB with 5 MiB free returned a short count, and other nodes read that part. With `O_SYNC`, the file had no mark.
  The buffered case and the missing mark were regressions of the [reservation of a write's blocks](write-accepted-without-space.md).
- **Cause.** Each FUSE request reserved only its own blocks, and a refused synchronous request never marked the file.
- **Fix.** The first piece of an append of known length reserves the blocks of the whole call, which Linux limits to 2 GiB. That is a count, and allocates no memory by the length.
  Each piece passes the rest to the next one. The reservation ends with the call, or 20 s after its last piece. `ENOSPC` of a later piece always marks the file.
- **Cost.** The append also reserves 64 KiB for each MiB, up to 1 MiB, for copies of the file's last chunk. So it can fail with that much still free. See also [an append that ends early](short-append-keeps-its-reservation.md).
- **Still open.** An append of unknown length, by io_uring or a hidden caller, can still be cut. So can one that stalls for 20 s, or that needs over 16 copies while other writers take the reclaimed blocks. The file is then marked.
- **Tests.** `TestAppendOfKnownLengthIsStoredWholeOrRefused`, `TestSynchronousAppendThatIsCutMarksTheFile` and `TestAbandonedAppendReleasesItsBlocks`. Expected to fail: `TestAppendOfUnknownLengthIsNotCutByAFullVolume`.
