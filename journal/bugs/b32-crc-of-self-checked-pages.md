# B32: files returned other files' bytes after a store restore

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** 80 of 100 files had the content of later files, and `recover --checksums` reported nothing.
- **Cause.** All data of one length whose pages end in their own CRC32C has the same CRC32C.
- **Fix.** New chunks store 32 bits of XXH64. A reader also accepts the CRC32C, so old chunks need no flag. Older nodes cannot read new chunks, so the format version is 3. That also covers the preallocation records, which an independent test found unreadable for 0.4.0.
- **Test.** `TestReusedBlockIsDetectedForPagesThatEndInTheirCRC`, `TestVolumeOfEachVersionOpensWhole`.
- **Cost and limits.** Old chunks keep the weakness until they are rewritten, and their reads compute both sums. Random damage passes with a probability of 2^-31. The upgrade needs all nodes unmounted.
- **Same mistake.** `fsck --repair` gave the blocks that it saves in `lost+found` a CRC32C. They now get the new checksum.
- **Open, and not fixable for old chunks.** Take a backup of 0.4.0 whose chunk has page A. The disk then has A, or page B of a file that has reused the block. A second
  volume whose chunk had B from the start gives the same backup and the same disk as the latter case. A reader must return B there, so it cannot refuse it here.
  New checksums at the upgrade would need a read of the whole volume, and would help no backup from before it. `TestReusedBlockOfAnOlderReleaseIsDetectedForPagesThatEndInTheirCRC` is expected to fail.
