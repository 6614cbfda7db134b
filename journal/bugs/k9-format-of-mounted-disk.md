# K9: format --force through another store reformatted a mounted disk

- **Found by** a review of the documents, and reproduced by the independent test of the operator's commands.
- **Symptom.** The old node confirmed more files, and damaged all files of the new volume.
- **Cause.** Without the file fence, nothing showed the nodes of another store.
- **Fix.** `format` watches the generation stamps for 3 s, and refuses if they advance. A node reads the superblock with each stamp and join, and stops if it belongs to another volume.
  Idle stamps do not prove that a node has ended, so `format` also refuses while a member slot shows a node that its store does not know.
  It does not fence that node, because a power agent would switch off a machine that may have another job by now.
- **Test.** `TestFormatThroughAnotherStoreDoesNotShareTheDisk`.
- **Cost and limits.** `format --force` of a used disk takes 3 s longer. Through another store it needs `--assume-fenced` if a node has crashed, except under the file fence.
- **Still open.** Nodes without a slot, such as those of 0.4.0, are missed if all of them are paused or lack their store.
  `TestKnownBugFormatMissesAPausedNodeWithoutASlot` is expected to fail.
