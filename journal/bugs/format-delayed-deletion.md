# A delayed request of `format` deletes the new volume's record

- **Found by:** independent test of the operator's commands.
- **How it showed:** the request that deletes the previous volume record timed out, and arrived after the new volume had been used and unmounted. Only a backup could restore it.
- **Cause:** the deletion did not depend on the record that `format` had checked.
- **Fix:** it requires that record's revision. All other writes outside a node's committer were read for [the same mistake](migrate-delayed-deletion.md): each requires
  a revision that its success or the next phase changes, or names a key of one incarnation.
- **Test:** `TestDelayedWritesOfAFormatHaveNoEffect`.
- **Cost:** one more read in `format --force`.
