# K9: format --force through another store reformatted a mounted disk

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** The old node confirmed more files, and damaged all files of the new volume.
- **Cause.** Without the file fence, nothing showed the nodes of another store.
- **Fix.** `format` watches the generation stamps for 3 s, and refuses if they advance. A node reads the superblock with each stamp and join, and stops if it belongs to another volume.
- **Test.** `TestFormatThroughAnotherStoreDoesNotShareTheDisk`.
- **Cost and limits.** `format --force` of a used disk takes 3 s longer. If all old nodes are paused or lack their store meanwhile, they can write until they rejoin or become the coordinator.
