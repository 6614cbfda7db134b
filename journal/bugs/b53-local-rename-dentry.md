# B53: a local rename broke a directory's dentry

- **Found by:** the independent tests of names and of recovery.
- **How it showed:** after 1,000 renames, `getcwd` had failed 35 times and 45 mounts were detached. And `..` stayed the old parent after a file's rename.
- **Cause:** a revalidation of the old name got ENOENT, so the kernel invalidated the dentry that the rename had moved. In the second case, the node moved
  its record of a former directory with the file's name.
- **Fix:** a lookup that overlaps the rename gets the old result, and a barrier delays the walks that start later. The walker gets EINTR for any
  changed name. A lookup that finds no directory marks the name's records as unhashed.
- **Tests:** `TestRenamesBesideAnOpenDirectory`. Both scripts pass.
- **Failed attempt:** answering only the overlapping lookups left 6 failures in 1,000 renames. A later lookup now gets the old result if its kernel stack
  shows a revalidation, which only a root node can read.
- **Cost:** path walks through the parents wait during a directory's rename, for 200 ms at most.
