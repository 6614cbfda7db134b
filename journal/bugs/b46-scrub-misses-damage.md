# B46: scrub missed damage, and named intact files

- **Found by** the independent tests of backup and of the fixes since 0.4.0.
- **Symptom.** `scrub` exited with 0 for a damaged file that was being rewritten. `--checksums` did not name a snapshot whose damaged blocks a current file shared. After a lost disk connection, intact files were named.
- **Cause.** Sightings were counted by a message that named only the first bad chunk. All used blocks counted as verified. Any read error counted as damage.
- **Fix.** Each failed chunk is followed until its record drops it or it has failed five times. Failed chunks are read again for snapshots. An error that is no checksum mismatch must repeat, and ends the command if the superblock cannot be read either.
- **Test.** `TestScrubFindsDamageBehindAChunkThatKeepsChanging`, `TestScrubTellsAnUnreachableDiskFromDamage`, `TestDamagedSnapshots`.
