# A delayed deletion of a repeated `migrate` erases the checked copy

- **Found by:** independent test of the operator's commands.
- **How it showed:** a request that deleted the unfinished copy timed out, and arrived after the new copy was checked. `migrate` retired the source and exited with 0; all files were lost.
  No release has this bug.
- **Cause:** the deletion and the copy were conditional on the same revision of the target's volume record.
- **Fix:** each of the two phases writes that record anew, as `snapshot restore` does. The deletions of `format` require that no record exists.
- **Test:** `TestMigrate/delayed_duplicates_in_a_second_run`, which repeats every earlier write before each request.
- **Cost:** one more commit in each store.
