# A write larger than 32 areas gets ENOSPC on a volume with room

- **Found by** the snapshot fault tests of `test/admin`, which fill the free space with one write.
- **Symptom.** 24 subtests failed with `ENOSPC` once writes reserved their blocks. No release has it.
- **Cause.** The search for claimable areas stopped at 32 mostly empty ones, and then compared only their free blocks with the request.
  That was enough while blocks were requested one chunk at a time. A reservation requests all blocks of a write at once.
- **Fix.** The search continues until the areas cover the request, so it reports a shortage only after it has seen every area.
- **Test.** `TestOneWriteCanUseAllFreeBlocks` in `internal/vfs`.
