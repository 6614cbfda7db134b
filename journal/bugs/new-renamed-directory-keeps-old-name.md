# A renamed directory stays reachable under its old name

- **Found by:** independent linearizability check of names, 6 times in about 120,000 calls. A fix since 0.4.0 had introduced it.
- **How it showed:** a directory was renamed away from a name and back to it within 5 s, with another node's rename in between. After a further remote rename,
  the name still led to it, and `unlink` through that name removed a file.
- **Cause:** a lookup gets the old result if it can only be a late revalidation of a dentry that a local rename has moved. That dentry was identified by node id and
  a count of moves. After a FORGET, the directory got the same id, and the count began at 0 again.
- **Fix:** each binding of a dentry has a version that no other has had. Any later local rename that uses the name also ends that answer, because
  the kernel can move a dentry that the node takes for unhashed.
- **Test:** `TestRenamesBesideAnOpenDirectory` has the sequence, and failed before.
