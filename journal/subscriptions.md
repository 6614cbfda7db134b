Status: current.

# Keeping the kernel's copy of an open file current

## Problem

The kernel ends `copy_file_range`, `fuse_direct_IO`, `filemap_splice_read`, `FIONREAD` and a page fault at `i_size`, without a
request. 0.3.0 polled the sizes of open files once a second. After another node's append and `close`, 10 of 10 loads from
a mapping got SIGBUS, and 20 of 20 copies from the old end returned 0. Both counts are now 0.

All figures are from a 32-core VM at a load average of 90 to 190, with 4 nodes and one replica. The versions alternated, and each list
has the three runs in order. Counts are usable; times vary by a factor of two or more.

## How a writer learns of readers

| Option | Verdict |
|---|---|
| A shared lock for each open | Ends with the first recall, so `tail -f` would take the lock back after every append. Not built |
| The pin key, written earlier | Write-only descriptors have pins too. The same as "all descriptors" below |
| One key for each directory in which a node opens files | Needs no timing, and would suit etcd. But every append would wait for all those nodes, dead or alive. Not built |
| The writer waits 20 ms after taking the lock | Needs no lease, but limits `echo >> log` to 50 a second. Not built |
| **A key for each readable file that outlives its lease or lock** | Chosen |

The closing commit requires that no such key exists, so a writer without readers makes no further request. Shared appends
carry the same condition. The wait holds no mutex of the inode. Two deadlocks were found on paper, both because the kernel ignores
replies while `FUSE_I_SIZE_UNSTABLE` is set. For two readers that truncate, a refresh counts as done if a truncation has yet to read its reply's
attributes. For two synchronous `copy_file_range` calls, the node leaves the copy to the kernel.

| Store operations for each file of `bench publish --rate 500` | Before | After |
|---|---|---|
| Bundled store | 4.00, 4.02, 4.15 | 4.38, 4.56, 4.09 |
| etcd, which was overloaded | 4.47, 4.84, 4.60 | 6.77, 6.65, 6.10 |

A read that ends within 10 ms of its lookup adds nothing. The three runs had a read p99 of 29, 71 and 16 ms. In another run of about
7,000 files, 885 were still open after 10 ms, and 73 had no valid lease at the open. etcd grants no lease, so there each open pays a commit.

| Median of 100 times open, append, close, in ms | Before | After |
|---|---|---|
| No reader | 8.6, 5.0, 7.0 | 4.0, 8.5, 6.7 |
| An idle descriptor on another node | 5.8, 8.0, 6.2 | 10.6, 15.4, 12.1 |
| `tail -f -s 0.01` on another node | 5.5, 6.5, 6.0 | 11.7, 14.3, 10.4 |

The simulation found one bug, in 5 of 4,800 seeds: an open with `O_TRUNC` could be interrupted in its subscription, after the truncation.

## How the reader sets the size

A `stat` through `/proc` needs a thread and a descriptor that the node can find, and the kernel ignores its reply beside writes. FUSE_NOTIFY_STORE has none of those
limits, but needs at least one byte, which would enter the page cache without a lock. `fuse_notify_store` raises the size before it copies, so the node passes a null
address and takes EFAULT. The directed tests pass with the `stat` removed. It remains for truncations and permissions, and if the size did not rise.

A run on 6.12 in a slow guest showed that a node's own append leaves its kernel short if another node's lands during the call. So its
`fsync` or `close` raises its own size too. And 6.12.124 follows `/proc/PID/fd` links under `exec_update_lock`, which `execve` holds while it
closes files. A refresh therefore gives up on the opener's descriptors after a second, and uses a file handle.

## Splices without O_DIRECT

`fuse_splice_read` bypasses the page cache for FOPEN_DIRECT_IO in 6.12.124, by a patch marked for the stable kernels. The 7.3 of these runs lacks it. There
the inode's lock keeps the pages current and the subscription the size, so the flag mattered only on a node that is paused past its fence.
The node now drops the pages of every splice after 20 ms, where it did so for a descriptor's first. That is a loss: a pause in those 20 ms
now affects later splices too. `filemap_splice_read` makes no check that could prevent it.

| 64 MiB, in ms | With O_DIRECT | Without |
|---|---|---|
| `sendfile` | 357, 298, 383 | 316, 382, 355 |
| `cp` | 674, 215, 442 | 274, 264, 284 |

## Owners and ACLs

Notifications also carry these, which fixes `fchmod` and `fgetxattr` for files that are open for reading. Two designs were tried for the other descriptors.

| Design | Result |
|---|---|
| Subscribe for all descriptors of files | 5.28, 5.21 and 5.17 operations for each published file, because FLUSH releases the lock before the node knows that it is the last. Four nodes appended and synced 287, 173 and 347 records a second, against 1,166, 616 and 1,425 |
| Invalidate the inode before each reply with an ACL, so that `__get_acl` does not cache it | `fgetxattr` was current. But the kernel then drops concurrent attribute replies: 398 of 1,000 opens of a directory missed a remote chmod, against 0 |

`fuse_do_setattr` skips its check of the owner only without `default_permissions`, and `set_posix_acl` never does. A second kind of key, only for
permissions, would spare the shared log but not the published file. [Pins and leases](uncovered-calls.md#owners-and-acls) have since done that.

## A change that changes nothing

An overwrite or a repeated `chmod` needs no notification only if that of the last real change has completed, and its node may have died.
Each node compared the size with that of its own last commit. That missed a size that was changed and restored, size 0, and all permissions:
all 8 cases of `TestCallDoesNotRelyOnTheNotificationOfAnotherNode` failed.

Comparing revisions would be right, but would notify after every handover of a file that several nodes overwrite. The inode now counts
the changes of its size and permissions, and a node notifies once for each count. Up to 31, the count fits in the byte of the flags.

## What remains

| Case | Why |
|---|---|
| The reader's node is fenced | Its kernel answers without it |
