Status: adopted. [Broadcasts](broadcasts.md) have since closed the cases of the last section on a running node.

# A directory after another node has moved or removed it

Kernel functions are those of Linux 6.12.124.

## Removal

`fstat` of a removed directory had the times and mode that its node had last seen. The removal now also writes the last attributes to one of 65,536 slots, in the same commit.
A node reads the slot once. If a later removal has replaced it, `stat` fails with `ESTALE`.

| Option | Result |
|---|---|
| Always fail `fstat` | glibc's `opendir` calls it, so a walk beside a removal would fail where ext4 lists nothing |
| The time at which the node notices | A guess, which differs between nodes |
| An orphan record and a pin | Commits for each `opendir`, and a working directory has no open |
| The removal's ctime as the mtime, which needs no read | Built, and wrong. A `stat` by name beside a rename over the directory returned an mtime that nobody had set. `TestRandomFaults` found that in its first run |
| The exact mtime | Chosen. The removal must know the times. A separate read doubled the round trips of `TestHintedRmdirOfALockedDirectoryTakesOneCommit`, so the read that precedes an `rmdir` now includes them. A removal without that read costs one more |

## A rename within the parent

A renamed directory got a new node id, because `__d_unalias` fails with `ESTALE` if it finds a lock taken: 470 of 3,526 calls in an earlier attempt. But it takes no lock within one parent.
So a lookup of the new name now keeps the id there, and the kernel moves the dentry with its watches and working directories, and hashes it again. A rename or removal still gets a new id,
because the kernel completes a rename without a request if both names have one inode. A relative path also corrects the name, through the node's own lookup.

## A removal that has waited

Its retry has a private node id for the victim, so the watched inode kept its link count and got no `IN_DELETE_SELF`. The kernel sends that when it frees a dentry of an inode without links.
After such a removal, the node now refreshes that inode if the kernel still has it. If it has no dentry, a lookup in the inode directory gives it one, and a second lookup frees that.
The event can follow the call's return, and needs file handles, so a node in a user namespace does not send it. Tested on Linux 7.3 only.

| Option | Result |
|---|---|
| The usual node id in the retry | A rename over the victim could then only fail the call with a wrong `ENOENT` |
| A link count of 0 in the retry's lookup | The event would also come if the removal then failed |
| Always look the inode up | That moves the dentry of an open directory, and with it its `..` |

## What remains

| Symptom | Kernel source | Verdict |
|---|---|---|
| `getcwd` has the old path until the next lookup | `getcwd` in `fs/d_path.c` reads dentries under RCU, and calls no file system | No server can close it for a paused or partitioned node, since the rename must not wait for that node forever. No `fuse_notify_code` moves a dentry. `FUSE_NOTIFY_INVAL_ENTRY` would turn the old path into `ENOENT`, and detach mounts |
| A lookup of the old name detaches the mounts below, and `getcwd` fails until the next lookup | `fuse_dentry_revalidate` has three results: valid, `ENOMEM` or `EINTR`, and invalid. `lookup_fast` passes an invalid dentry to `d_invalidate`, even if it has moved meanwhile | Once that request arrives, a server can only resolve the old name, fail the call spuriously, or invalidate. Only the last is a right answer |
| After a move to another parent, a watch misses changes by the new path | Watches belong to an inode, and `d_splice_alias` keeps one dentry for it. `__d_unalias` only tries `s_vfs_rename_mutex` and the old parent's lock | With the old id, lookups fail with `ESTALE` beside local renames. The caller's own rename can hold those locks, so no server can avoid that in all cases |

On a node that is running, a server could prevent most of these cases. Each rename of a directory would have to wait until every node whose kernel knows it has moved its dentry.
That needs a record in the store for each directory that a kernel has looked up, and a round of notifications for each publication of a directory. [A broadcast](broadcasts.md) needs no such record.
