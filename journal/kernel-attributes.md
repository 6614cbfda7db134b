Status: current, except that its handling of hidden callers is superseded by [identified-callers](decisions/identified-callers.md).

# What FUSE leaves out, and the kernel's copy of the attributes

## Problem

Some calls gave wrong results although every reply was right. The causes, read in Linux 6.12 and in a later
`fs/fuse/file.c` and `notify.c`, and reproduced on 7.3:

| Result | Kernel function |
|---|---|
| Another node's append inside a large one | `fuse_direct_io` cuts a call at 256 pages, and a `writev` of 3-byte buffers at 768 bytes. Nothing marks the pieces |
| `RWF_APPEND` overwrote remote data. `RWF_NOAPPEND` appended | `fuse_write_flags` sends the descriptor's flags only, and `generic_write_checks` takes the offset from `i_size` |
| `SEEK_END` returned an old size | `fuse_change_attributes_i` drops a reply if `attr_version` has moved since the request, even if an older reply moved it |
| An open passed or failed on an old mode | The same, because `fuse_write_update_attr` moves the version at the end of each write |
| `link` failed with ENOENT | `fuse_entry_unlinked` lowers the count of the inode that was looked up, and `vfs_link` refuses 0 |
| Two renames of a FIFO both succeeded | `vfs_rename` returns 0 if both lookups found one inode |

The old mode was not on the list of known faults. It was predicted from the source: with a busy appender on the same
node, 1,458 of 3,000 opens after a remote chmod had the wrong result.

## Learning the caller's intent

| Option | Verdict |
|---|---|
| Treat a request of the maximum size as "more may follow" | Misses `writev` of small buffers, and gives no end for a call of an exact multiple |
| Ask /proc only when the lock is recalled | "running" does not tell user code from a thread that was preempted between two pieces, and equal calls in a loop look like one |
| Collect the pieces in memory, and append them as one record | Up to 2 GiB for a call, and acknowledged data is held back if the call faults midway |
| Open and read /proc/TID/syscall for each append | Correct. A small append took 135-158 µs against 89-120 µs |
| **The same from a cached descriptor, with a raw pread** | Chosen. 113-162 µs against 105-135 µs, which is within the noise of three alternating runs on a shared machine |

The exclusive lock is kept between pieces, with time limits. Safety does not rest on them: a piece that would not follow
its predecessor fails, and the kernel turns that into a short write.

A plain write reads /proc only if it fills a request, or if its offset differs from the real size and is not below the end
of an earlier buffered write, to which the kernel has raised its size. Creating a small file never does.

## Setting the kernel's copy

| Option | Verdict |
|---|---|
| Order the replies for each inode | Not enough. A reply that was written before the request arrived can still be applied after it was made |
| FUSE_NOTIFY_INVAL_INODE | Makes the kernel drop all earlier replies, but also the one that is needed |
| FUSE_NOTIFY_STORE | Raises the size but cannot lower it. With length 0 it does nothing, because `fuse_write_update_attr` requires `written > 0`. Not run |
| Report a huge size, so that splice always reads | A short read lowers it again, and `fuse_read_update_size` can ignore that, which would return zeros as data. Not run |
| A LOOKUP of a hidden name by the node | Needs a directory's lock, which an unlink may hold while it waits for the inode lock of `SEEK_END`. Not run |
| **The node stats /proc/TID/fd/N** | Chosen. `AT_STATX_DONT_SYNC` reads the copy without a request, so the real stat is needed only when it differs |

A thread that waits for a FUSE reply cannot be killed. With the shared descriptor table, a node that was killed during
its own stat kept /dev/fuse open and the mount hung; a test shows that. So each stat gets a thread with its own table.

For the mode, the first fix made the stat at the end of each write that had seen a change. That left 196 of 3,000 wrong
in shared append mode, where writes do not read the inode. The second makes it inside the GETATTR of the permission check,
and holds new writes back meanwhile: 0 of 3,000. The invalidation for `SEEK_END` hid a chmod in the same way, and
now counts as a write. The first version also took a descriptor of another mount for its own, by inode number.

## The mechanisms for names

They were reviewed together and stay, because each answers a different kernel function: `d_splice_alias` (directory_nodes.go),
`vfs_rename` (moved_files.go), `fuse_entry_unlinked` (removal.go) and cached dentries (`uncacheName`). One node id
for each name would replace the first two, but the page cache, FIFOs and file locks need one for each inode. A throwaway id
for every removal would replace the third, but a failed revalidation detaches bind mounts and loses inotify events.
So only the retry of a removal gets one.

At first a removal was retried only if another node had added a link. But a reply to a concurrent call on the same node can
lower the kernel's count before the unlink does so again: two threads that linked and unlinked one file got ENOENT within
40 rounds. Now every removal of one of several names is retried. Reporting the old count during an unlink was rejected
on paper, because the node cannot tell when the kernel has applied its reply. The cost is that such a removal sends no inotify
event to a watch on the file itself, and waits for a dead node under the directory's lock.

The review found that removal.go did nothing under an uncached directory: the GETATTR of `may_delete` made the node
forget the thread's lookup. It also found no check of a sticky directory for a name that changed after the lookup.

## Splices

[subscriptions.md](subscriptions.md) has since replaced `O_DIRECT`, the polling of sizes and the raising of a size in a READ.

On 7.3 `sendfile` and `splice` use the page cache despite FOPEN_DIRECT_IO, although `fuse_splice_read` does not in 6.12.124
or in the FUSE maintainer's tree. So they stopped at the old size, and returned old pages on a stopped node.

| Option | Verdict |
|---|---|
| Fail the page fills of a splice | The caller gets EIO, whatever the node replies, and the kernel has no fallback. Not run |
| Keep the kernel's size huge, and give `stat` the real one in replies that the kernel is made to ignore | `FIONREAD`, locks relative to `SEEK_END` and the position after an append use that size, so they would be wrong on a quiet file. Not run |
| Have the writer wait until every node with the file open has raised its size | A commit for each open, and 47 acknowledgements for each fsync of a shared log. Not built |
| A fanotify permission event before each access | It precedes a splice and blocks under a pause, but needs root, and adds an open and a close to every `read`. Not built |
| Copy in the node for COPY_FILE_RANGE | The kernel ignores all attributes of the destination during the request, which would hide a chmod. Built later, for at most 1 MiB and only while no change of permissions is pending |
| **Set O_DIRECT on the caller's descriptor, through `pidfd_getfd`** | Chosen. `do_splice_read` then sends ordinary reads. The node declines COPY_FILE_RANGE after it has set the flag, and drops the pages of a first fill after 20 ms |

The first version read /proc at every page fill, which slowed mappings. The second does so only until a handle has had one
fill that is not a splice. Each had three runs, alternating with the old binary, with 2 nodes on an 8-core VM. The large file has
256 MiB, and the 200 small ones 8,000 bytes each. Large copies gain, and each spliced descriptor costs about 2 ms more.

| | Before | First version | Before | Second version |
|---|---|---|---|---|
| `sendfile`, MB/s | 291, 347, 355 | 561, 589, 510 | 198, 315, 569 | 321, 410, 322 |
| `cp`, MB/s | 123, 131, 133 | 240, 273, 264 | 110, 121, 119 | 171, 170, 184 |
| A new mapping, MB/s | 472, 486, 492 | 206, 392, 432 | 692, 512, 483 | 252, 609, 520 |
| `sendfile`, ms for a small file | 2.1, 2.0, 1.6 | 3.9, 4.5, 3.1 | 2.6, 2.6, 2.9 | 4.9, 4.4, 4.4 |
| `cp -r`, ms for a small file | 5.4, 5.2, 4.5 | 6.6, 6.3, 4.9 | 6.8, 7.3, 6.3 | 8.0, 8.2, 7.0 |

Two costs of this showed later. The isolated thread dominated a small `copy_file_range`, so the node now copies those itself. And a
page fill waited up to 500 ms for its caller to block, which that of a prefetch need not do. It now waits until the caller has used
1 ms of CPU time; wall time would misjudge a preempted thread. Five alternating runs with 2 nodes on tmpfs on an 8-core VM:

| | Before | After |
|---|---|---|
| Open, `copy_file_range` of 5,000 bytes, close | 2.1-2.9 ms | 0.21-0.28 ms |
| A load from a page that a computing process has prefetched | 501-503 ms | 8-11 ms |

`fallocate` sets `FUSE_I_SIZE_UNSTABLE` like a copy, and a series of them hid a remote chmod in the first test. A writable open now counts as a
write. That test failed once more after the first fix. I found three possible causes by reading, and fixed all without learning which it was:
the first request had not arrived yet, the writer's thread had exited, or a `stat` from before the chmod had ended the update.

Separately, a READ of `copy_file_range` or of an asynchronous call now raises the kernel's size before its reply, if it has
seen the file grow.

## Hidden callers

A root node that finds no descriptor in /proc opens the inode with `open_by_handle_at`, which takes no directory lock. With the
nodes in their own PID namespace, the tests of `SEEK_END`, of a chmod beside appends and of an idle follower failed before and
pass now. Refusing all hidden callers would give only clear errors, but also to every program beside a node in a container.

## What user space cannot fix

| Call | Why |
|---|---|
| A call that starts at the old size | `filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` return 0 at `i_size` before any request. The node polls the sizes of files that stay open, with at most 64 store reads a second |
| A first splice from cached pages during a pause | No request either; see [kernel-caches.md](kernel-caches.md#regular-files) |
| A lock on a directory or FIFO | `fuse_dir_operations` and the pipe's operations have no `flock` or `lock`, so the call goes to `locks_lock_file_wait`, and the node can neither forward nor refuse it. It can only find it in /proc/locks afterwards, and warn. The open of a FIFO sends no request that would prompt that |
| A remount without root shows the underlying directory for a moment | Only root can mount beneath the dead mount. `check_perm` in `fusermount3` makes an `lstat`, which fails on the dead mount, then a `chdir` and `access(W_OK)`, which rule out an inaccessible underlying directory. A second process could keep the connection alive, but can be killed too, and the new node would inherit handles that it does not know. Not built |
| io_uring at offset -1 | `kiocb_done` stores `ki_pos`, which `fuse_direct_IO` has not advanced, after the node's reply. That would also undo an `lseek` by the node |
| `RWF_APPEND` without a readable call or queue entry | `fuse_write_flags` leaves it out, and its offset equals that of a plain write at the old size |
| `fgetxattr` of an ACL | `__get_acl` returns its cached copy without a request. An invalidation before each reply would keep it from caching, but makes the kernel drop concurrent attribute replies, which hides a chmod from `open`. Not run |
| A load from a mapping | No system call |

## The link count of a directory

It stays 1, which `find` and `fts` take to mean unknown. A stored count would make each mkdir and rmdir rewrite the parent,
and so conflict with each other and recall the parent's lock, which takes up to 1 s. Counting at each stat would end the caching
of a directory's attributes, on which every create relies for its permission check.
A count that is too low would make `find` skip files, so a lagging one is no option. The four assertions of pjdfstest stay exceptions.
