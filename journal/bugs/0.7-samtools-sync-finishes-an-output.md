# The fdatasync of samtools ended the protection of its output

- **Found by** a model tester.
- **Symptom:** after a crash, samtools and `cp` accepted 200 of 1,200 reads.
- **Cause:** any sync finished the open file, and made all later writes updates, also those of later programs.
- **Fix:** a sync speaks only for its process, and finishes SAM, BAM or CRAM data only at its end. [The decision](../decisions/who-finishes-a-file.md#samtools) has the rejected options.
- **Tests:** `TestSyncOfAHeaderDoesNotFinishAnOutput`, `TestOnlyTheWriterFinishesItsFile`.
- **Cost:** one more uncontended mutex for each write.
