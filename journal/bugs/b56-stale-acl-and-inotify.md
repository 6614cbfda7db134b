# B56: a replaced ACL under a new name, and missed inotify events

- **Found by:** the independent test of names and attributes.
- **How it showed:** `getxattr` returned the ACL from before another node's change and rename.
- **Cause:** the kernel drops a cached ACL at a revalidation, but not if a LOOKUP finds the inode under a new name.
- **Fix:** the node remembers a hash of the ACL that the kernel has read. A LOOKUP that finds another one refreshes the inode first.
- **Tests:** `TestACLOfAFileUnderANewNameIsCurrent`. The script passes.
- **Open:** a watch belongs to one node id. A directory gets another after a remote rename, and as the victim of a repeated `rmdir`. Without those ids, lookups fail
  with ESTALE or the wrong directory is marked as removed (`TestDirectoryAfterItsUseByAnotherNode`).
- **Failed attempt:** keeping the node id after a remote rename. The watch got its `IN_CREATE`, but beside local renames 470 of 3,526 `stat` calls
  of a moving directory failed with ESTALE (0 of 3,088 with new ids).
