# B10: `rename` returned 0 without renaming

- **Found by:** the independent test of names and attributes.
- **How it showed:** nodes that used `rename` as a lock had two holders, 4 times in 1,264 acquisitions.
- **Cause:** both lookups of the call found one file, and a third read found it back at the source. The node took the names for hard links and
  returned one node id, for which the kernel sends no RENAME.
- **Fix:** the names share a node id only if one snapshot has both. A file with one link needs no read. Hidden callers use the same check.
- **Tests:** `TestRenameAsALockHasOneHolder`. The script had no failure in 6,635 acquisitions.
