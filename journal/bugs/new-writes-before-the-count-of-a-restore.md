# Writes were admitted before a restored volume was counted

- **Found by** reading the code, after the independent test of overcommitted volumes. No run has shown a discarded write.
- **Symptom.** After a restore, a write could take blocks that an uncounted file had reserved or stored, and be discarded with ENOSPC from `fsync`.
- **Cause.** The restore deleted the usage, and a node counted it again while all nodes admitted writes by the counted part.
- **Fix.** The restore counts before it lets the volume be mounted.
- **Same mistake.** `fsck --repair` also left the count to a node. It now counts before it ends. Only a mount after an interrupted repair, which can be the last phase of a restore, still finds the usage incomplete.
- **Test.** `TestRestoreCountsPreallocationsBeforeItsCompletion`, `TestRepairOfAnInodeCompletesTheUsage`.
- **Cost.** Both commands read the inodes once more. A node's count of 3 million took 9 s; this one was not measured.
