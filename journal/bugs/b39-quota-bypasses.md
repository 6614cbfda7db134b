# B39: hole punches, O_TMPFILE and fallocate passed quotas

- **Found by** the independent test of snapshots, backup and repair.
- **Symptom.** 61 MB under a limit of 4 MiB, and 900 inodes under a limit of 10.
- **Cause.** A punch stored zeros beyond a chunk's data. A link admitted no inode. `fallocate` counted blocks outside its range. An append to a hole was charged one block for 16.
- **Fix.** A punch writes only within valid data. The first link admits an inode. Preallocations and appends are counted from the extents.
- **Test.** `TestHolePunchAddsNoBlocks`, `TestLinkOfATemporaryFileCountsAgainstTheInodeLimit`, `TestAppendsToHolesStopAtTheByteLimit`, `TestFallocateDoesNotPromiseSpaceTwice`.
