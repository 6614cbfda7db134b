# A shrinking truncation failed with ENOSPC on a volume that had just filled

- **Found by:** independent test of [an attempt to keep truncations waiting](b17-truncation-deadlock.md#open-that-truncation-returns-before-other-kernels-have-the-size), which had introduced it. No release has it.
- **How it showed:** with 2 MiB free and 8 MiB of dirty mapped pages, `ftruncate` to 4 KiB and `fsync` failed with `ENOSPC`, and the store to the kept page was lost.
- **Cause:** the node wrote back all pages before the truncation, also those that the call discards. Its check for space relied on a limit that follows the volume's usage only after a delay.
- **Fix:** the attempt is undone, so the kernel discards those pages without writeback.
- **Test:** `TestTruncationDiscardsDirtyPagesOnAFullVolume` failed before.
