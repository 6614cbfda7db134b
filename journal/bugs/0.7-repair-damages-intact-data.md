# `fsck --repair` discarded what one damaged record had left intact

- **Found by:** a model tester of the operator's tools, which injected one damaged record for each case.
- **How it showed:** one changed bit of a mode made a 6 MiB file an empty symbolic link. One changed bit of an entry made a name a hard link to another user's file. A rebuilt inode had 4 MiB of zeros and no mark. Any repair of an inode dropped its preallocation. A saved record above 64 KiB gave `E2BIG`.
- **Cause:** each step trusted one field over the other evidence.
- **Fix:** an inode with extents and nothing of another type is a regular file. An inode with one link keeps only the entry that it records, and inodes without an entry are repaired afterwards, so they get their names back. A rebuilt inode is marked. A preallocation is dropped only with a `block-count` violation. A long record continues in further attributes.
- **Test:** three cases of `TestCorruptions`, one of `TestRepairIsolatesAFileThatLostExtents`, `TestRepairOfAnEntryKeepsThePreallocation` and `TestRepairSavesALargeRecordInReadableAttributes`.
- **Cost:** none.
- **Rejected or left open:** a wrong entry that leads to a file with several links still becomes one more link, because such an inode records no names.
