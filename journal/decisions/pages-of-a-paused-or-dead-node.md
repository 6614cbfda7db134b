Status: built. W2 keeps the cases that no server can close.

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

A signal to all mapping processes was rejected: they hold no lock, and job control would see it.

## More dirty pages than threads

`folio_launder` and `folio_lock` wait uninterruptibly, and `invalidate_inode_pages2_range` skips no page. So the bisection covers about 70 dirty or locked pages of a file, and 300 in all.
With 4,096 dirty pages, a mapping on a paused node returned its old bytes after another node's `close`.

| Option | Verdict |
|---|---|
| `POSIX_FADV_DONTNEED` through a duplicate | `mapping_try_invalidate` passes locked pages, but also keeps the dirty ones, which stay readable |
| Abort the connection, or fail the writeback | It loses the stores in a stall of the whole store, which the node cannot tell from its own isolation |
| The watchdog saves the writeback for the node | Rejected on paper. It would read all other requests too, and have to relay them in order with a node that can resume at any time |
| `SIGSTOP` | A shell goes on after a stopped job, and a dead watchdog leaves it stopped |
| **Stop the file's users with `PTRACE_SEIZE`, only if the drop has run out of threads** | Chosen. They resume when the locks are valid again. A process that has another tracer gets `SIGSTOP` |

The stop makes the kernel interrupt a running request, which gave `EINTR` after 3 s without a quorum. So the node forwards such an interrupt only once a signal is pending.
As after `SIGCONT`, an `epoll_wait` of a stopped process returns `EINTR`. A process with a fatal signal is released at once.

## The size on a node that comes back

The watchdog also raises the size 1 s after the validity has lapsed, and the node lowers it as after another node's truncation. Three uses of the kernel's size must not see the raise.

| Use | Rule |
|---|---|
| The zeros after a short fill, which a splice would return | The watchdog drops the last page first. The node repeats a short fill that a raise has overlapped |
| `SEEK_END` | The node repeats its GETATTR likewise. Each side writes its step to the state file before it reads the other's, and the watchdog omits a file with such a reply in the last second, or [whose caller has not run since](../bugs/0.7-seek-returns-a-raised-size.md) |
| The position of an append | Files with a writable handle are omitted. A later writable `open` first lowers the size |

## What remains

The functions were read in Linux 6.12, and the tests ran on 7.3.

| Case | Why |
|---|---|
| The watchdog does not run in time: a paused machine or cgroup, a killed watchdog, or a `fence NODE` within about 2 s after the pause | A load from a present page enters no kernel code, and `filemap_fault` and the size checks below call nothing of FUSE. No page or size has an expiry. So only code that runs on that machine can act, and another node cannot learn whether it has. Waiting for it would let one paused machine block the volume. Only a power fence closes this |
| `FIONREAD` | `do_vfs_ioctl` returns `i_size` minus the position for a regular file. It calls nothing of FUSE, and has no error result. A lapsed node cannot know the new size |
| The end of a file that is also open for writing on that node | `generic_copy_file_checks`, `filemap_splice_read` and `fuse_direct_IO` end at `i_size`, and `generic_write_checks` takes an append's position from the same field, before any request. [No reply corrects that position](append-position.md). So a raise would give wrong positions after each stall, without any other node, and failing those appends would fail jobs that lose nothing |
| The end of a file for which the node was paused while it wrote a short fill or the reply to a seek | That reply can arrive at any later time, and its caller would then use the raised size |

| Mechanism | Why it does not close the last three |
|---|---|
| Replies, open flags | No request precedes these checks, with or without `FOPEN_DIRECT_IO`. Attribute timeouts are not consulted |
| Notifications | `fuse_notify_store` only raises the size, and `fuse_reverse_inval_inode` leaves it |
| An abort, or a bad inode | None of these functions checks for either |
| fanotify permission events | `FIONREAD` has none. `fanotify_find_path` checks the permission of the path to mark, which is a request to the paused node. A permanent mark would send each read through the watchdog |
| Signals, ptrace | They would have to stop every process that has a file open, shells and daemons included, at each lapse of 2 s, or trace all its calls. That changes what correct programs see in a stall that loses nothing |
| `/proc` | It shows a call only while that blocks, and these do not |

Tests: `TestKernelOfADeadNodeServesNoOldState`, `TestKernelOfAPausedNodeServesNoOldPages`, `TestDropPassesLockedPages`, and those of `test/promises/lapsed_node_test.go`.

## The end of a stop

The first version resumed the users when the node's locks were valid again. After a fence the node drops its old pages in the background, so with the race detector a user then read old bytes
in 8 of 12 runs of `TestKernelOfAPausedNodeServesNoneOfManyDirtyPages`. The first guess was a slow search for the users, but starting it 1 s earlier and inspecting 32 processes at once changed nothing.
The users now resume only when the watchdog's own drop has ended: 0 of 12. Withholding the validity during the node's drop was rejected, because the watchdog would then miss a second lapse.
