Status: built. The size on a paused or cut-off node stays open (W2).

# The watchdog drops the pages of a paused or dead node

## Problem

`filemap_fault` and `filemap_splice_read` use a cached page without a request, and `fuse_abort_conn` drops none. So a mapping on a paused or dead node returned
old data after another node's `close`. [The earlier note](../bugs/k21-old-pages-and-size.md) said that no server can fix that. That holds only for a paused machine.

## Design

The watchdog is the node's own executable with a `FUSE_DEV_IOC_CLONE` of the connection. It reads the open files and the validity from a shared mapping.
The validity lapses 2 s after the last heartbeat, and a lease's locks pass on after 7 s at the earliest. Only open files matter: any other needs an OPEN first.

| Problem | Options | Choice |
|---|---|---|
| `invalidate_inode_pages2_range` stops at a page that is dirty or being filled, until the node answers, and the later pages stay readable | Abort the connection: a pause of 3 s would fail all jobs. Answer the fills: the device cannot be read selectively. A thread for each page | Bisect the range of each call that blocks for 20 ms. 35 locked pages among 100,000 took 87 threads and under 1 s of simulated time |
| A dead node's requests keep pages locked | Abort first: the search for lock holders needs the connection | The close of the node's descriptor ends the requests that it had read, and the watchdog fails the others |
| `sendfile`, `splice`, `copy_file_range` and an asynchronous read end at the kernel's size | No notification lowers a size, and a bad inode is not checked there. One more byte would make `FIONREAD` wrong for unchanged files | Raise it by 2^32 with `FUSE_NOTIFY_STORE`. Those calls then send a request, which fails, and the 32 bits of `FIONREAD` stay the same |

A signal to the mapping processes was rejected: they hold no lock, and job control would see it.

## What remains, in Linux 6.12

| Case | Why |
|---|---|
| `FIONREAD` | `do_vfs_ioctl` returns `i_size` minus the position for a regular file. It calls nothing of FUSE, and cannot fail |
| A paused machine or cgroup, or a node killed with its watchdog | No process of the server runs, and a load from a present page enters no kernel code. Only a power fence stops it |
| Over about 70 dirty or locked pages in one file, or 300 in all | `folio_launder` and `folio_lock` wait uninterruptibly, and no invalidation skips a page. Each needs a thread, and the watchdog bounds those. The blocked pages themselves are unreadable |
| A `fence NODE` of a paused node | The locks pass on when the validity ends, and the watchdog needs up to 0.2 s and the time of the drop |
| The size on a paused or cut-off node | Not impossible, but not built. That node comes back, usually without a fence. Until it had lowered each size again, a splice would return zeros after the end of the file, and `RWF_APPEND` would write 4 GiB beyond it. Only a reply lowers a size, and the kernel can ignore that. So a stall of 2 s would risk damage, to prevent an early end of file for a call that starts exactly at the old end, over 7 s into the pause |

Tests: `TestKernelOfADeadNodeServesNoOldState`, `TestKernelOfAPausedNodeServesNoOldPages` and `TestDropPassesLockedPages`.
