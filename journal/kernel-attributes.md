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

## What user space cannot fix

| Call | Why |
|---|---|
| `sendfile`, `splice` at the old size | `filemap_splice_read` returns 0 at `i_size` before any request. A posted patch makes `fuse_splice_read` use `copy_splice_read` for direct I/O, but the tests show the old behavior on 7.3 |
| `copy_file_range` at the old size | `generic_copy_file_checks` cuts the length at `i_size` |
| Both from cached pages during a pause | No request either |
| `flock` on a directory or FIFO | `fuse_dir_operations` and the pipe's operations have no `flock`, so the call goes to `locks_lock_file_wait` |
| Flags and length of an asynchronous write | They are in the submitter's memory, and no request says which entry it belongs to |

A complete fix for the first two needs the writer to know of every open, which is a commit for each open. Instead the node
polls the sizes of files that stay open, with at most 64 store reads a second. A follower that uses only `sendfile` was
stuck for good before.
