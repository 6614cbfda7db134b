# A forked child decided the mark wrongly in both directions

- **Found by** two model testers.
- **Symptom:** the partial output of a worker had no mark if the parent had opened it with `O_RDWR` and `O_CLOEXEC`. A closed and renamed write-only output gave `EIO` if idle workers had inherited it.
- **Cause:** a missing RELEASE revised a presumed last close only for a write-only handle, and then also after a rename. The search also forgot an opener whose thread had exited.
- **Fix:** the search reports the descriptors that it disregards, which stand for a child and not a mapping. A rename on that node confirms the close. The search ends with the process of the opener.
- **Tests:** `TestDescriptorOfAForkedChildKeepsAnOutputUnfinishedUntilItsRename`, `TestOnlyTheWriterFinishesItsFile`.
- **Cost:** a closed `O_RDWR` output that an idle child keeps, and that is not renamed, is now marked too. [Nothing tells the two apart](../decisions/who-finishes-a-file.md#what-remains).
