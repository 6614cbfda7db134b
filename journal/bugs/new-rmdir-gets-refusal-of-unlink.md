# A hidden caller's `rmdir` fails with EISDIR

- **Found by:** `TestHiddenCallersUnderRandomFaults`, once.
- **How it showed:** on one node, a name was unlinked, then exchanged, and 4 s later its `rmdir` gave EISDIR.
- **Cause:** hidden callers share the pending retry of a name for a minute. The `rmdir` returned the error of a dry run of the `unlink`, which is the only source of that errno in
  its path. No other node changed the name meanwhile, so the dry run was presumably from the exchange's lookup.
- **Fix:** a dry run counts only for the inode that the kernel has at the name, and its error only for the same kind of request.
- **Tests:** `TestHiddenRemovalGetsNoRefusalOfAnotherCall`. `TestRmdirGetsNoErrorOfAnEarlierUnlink` shows the EISDIR on mounts without the fix, when another node replaces the directory between the lookup and the request.
