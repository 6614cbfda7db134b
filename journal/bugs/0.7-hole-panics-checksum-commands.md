# A sparse file crashed every checksum command after a restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `recover --checksums`, `scrub` and `fsck --checksums` panicked, and named no damaged file.
- **Cause:** with `MayHaveReusedBlocks`, the checksum 0 of a hole counted as an unverifiable CRC32C, and the error message indexed the hole's first run.
- **Fix:** `chunkio.Read` skips holes, for every caller.
- **Test:** `TestRestoredVolumeReadsAHole`.
- **Cost:** none.
