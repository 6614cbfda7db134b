# `import-tree` split the hard links of a FIFO

- **Found by** the independent test of the operator's tools.
- **Symptom.** Each name became a separate inode.
- **Cause.** GNU tar archived the names as separate FIFOs.
- **Fix.** `list` records the linked FIFOs and devices with their inodes, and `finish` links them before it sets the times of directories.
- **Test.** `TestImportKeepsHardLinksOfFIFOs`.
