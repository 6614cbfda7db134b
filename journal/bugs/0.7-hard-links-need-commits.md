# Each read of a hard-linked file costs two commits (E353)

- **Found by:** a model tester, with `import pandas` from a conda environment.
- **Cause:** a second link removes the record's copy from the entries for good. So no read lease covered the file: each request read the store, and each `open` committed a subscription. The tester's guess, a pin, was wrong: a hold on the read horizon protects a short open with or without links.
- **Fix:** the lookup also leases the inode's key. That value does not begin with the inode number, so the query names the subject under which the store records the lease. Writers find it with their usual query.
- **Why it is exact:** every change of the record writes that key, and the rest is the argument of [late subscriptions](../late-subscriptions.md). A name is answered from memory only while the lease on its entry is valid too. etcd and replicas of 0.6.0 ignore the new field and grant nothing, so the node subscribes as before.
- **Tests:** `TestReadOfALinkedFileTakesTwoRequestsAndNoCommit`, `TestReadOfAHardLinkedFileNeedsNoCommit`, and the others in `link_lease_test.go`. Three of those fail with a wrong subject, without the entry's lease, and without the test for a recent change.

`import pandas` on another node, from a micromamba environment of conda-forge on the volume. Three alternating runs on three cores of a busy machine:

| | Commits | Store reads | Seconds |
|---|---|---|---|
| Links, before | 1,583; 1,574; 1,576 | 9,675; 9,737; 9,658 | 4.0; 3.9; 4.0 |
| The lease alone (two other runs) | 720; 699 | 3,015; 2,914 | 3.0; 2.8 |
| And no count of leased `stat` requests towards a lock | 350; 356; 358 | 2,958; 3,056; 2,967 | 2.8; 3.0; 2.4 |
| `--always-copy`, both versions | 377 to 448 | 1,072 to 1,251 | 1.7 to 2.8 |

| Option | Verdict |
|---|---|
| Lease the inode's key with the existing request | On paper. The store would record all such leases under a few subjects, overflow its history, and report every member to every writer |
| Rely on the recorded lease of the link's entry | On paper. A writer selects leases by the revision of their value, and a link's entry keeps its first one |
| Restore the name at one link, or cover links with the children lock | On paper. Both need the names of an inode, which is a change of the format |
| Count no leased `stat` towards a lock for any file | Built. The import did not change, so it applies only to these leases |

**Cost.** Another node's change of a linked file can now wait for a lease, as for any file. A node takes none if it knows of a change in the last second, and conflicts suspend only this kind of lease.
Two nodes that linked and read one file made 858 to 1,260 links each in 3 s before, and 732 to 1,156 afterwards, in seven runs. etcd gains nothing.

## The commits of a pure read

What remains are cache locks, in the background except for mapped files. One import without links took 300 to 500 children locks and as many time leases, because nested listings look like a walk, which locks subdirectories ahead.
It also took 185 shared locks, for reused directories and for mapped or large files, and 80 pins, for libraries that stay mapped. Pins and the locks of mappings carry promises. A smaller budget for the walk would slow `find` and `du`, and was not tried.
