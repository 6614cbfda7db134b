Status: superseded by [Known issues](../docs/known-issues.md) and [identified-callers](decisions/identified-callers.md).

# Why each call is outside the promises

A row of "What the promises do not cover" in `docs/consistency.md` should stay only for one of two reasons:

- **Kernel:** the source of Linux 6.12 shows that no FUSE server can do it.
- **Tried:** two designs were built or run, and failed.

Designs that were rejected on paper do not count. [Eleven entries](#the-eleven-entries-that-met-neither-condition) met neither condition at first.

## All callers

| Row | Reason | Evidence |
|---|---|---|
| The old size on a node that has lost its lease | Kernel | `generic_copy_file_checks`, `fuse_direct_IO`, `filemap_fault` and `FIONREAD` read `i_size` without a request, and a stopped server sends no notification. Writers [wait for every other node](late-subscriptions.md#release-by-the-read-horizon) |
| Splices from old pages on a paused node | Tried | `filemap_splice_read` revalidates nothing. A [guard process](kernel-caches.md#regular-files) blocked on a locked page, and [setting `O_DIRECT`](subscriptions.md#splices-without-o_direct) changed the caller's descriptor and missed its first splice |
| io_uring at offset -1 | Kernel | `fuse_direct_IO` does not advance `ki_pos`, and `kiocb_done` stores it as the position after the last reply |
| io_uring with `RWF_APPEND` or `RWF_NOAPPEND` | Kernel | `fuse_write_flags` sends only the descriptor's flags and those for syncing. [Placing data by queue entries](caller-evidence.md) appended an overwrite, so the node refuses |
| A queue entry that is reused | Kernel | `io_prep_rw` has copied the entry into kernel memory, and the request lacks the flags |
| Both rows of large io_uring reads across the end | Tried | [`FUSE_ASYNC_DIO`](asynchronous-calls.md#fuse_async_dio) misplaced 17 to 190 of 200 overwrites. [Refusing both possible continuations](review.md#fourth-review-the-changes-for-030) returned wrong data |
| Locks on a directory, FIFO or device | Kernel | `fuse_dir_operations` has no `lock` or `flock`, and `init_special_inode` installs operations that are not FUSE's |
| The old owner through an `O_PATH` descriptor | Tried | `do_dentry_open` sends no request for it. [Notifying the openers](#owners-and-acls) misses it, and notifying all nodes made `chown` six times slower on 8 nodes |
| A rename below a moved ancestor, under busy locks or by an unreachable path | Tried | [Moving the dentry](#moved-directories) needs locks that `__d_unalias` only tries, and new node ids broke `getcwd` |
| `..` that the node can neither correct nor see | Tried | `follow_dotdot` sends no request. [Refusing by the path](#moved-directories) needs the path, and refusing every permission check failed `fstat` and all relative names |
| `F_SETLEASE` | Tried | [Refusing leases](#leases) broke `execve`. Breaking them still granted one beside a remote writer |
| A read into a mapping that the node does not serve, or whose buffer it cannot see | Kernel | `invalidate_complete_folio2` removes a pinned page, and pinning sends no request. `fuse_file_mmap` invalidates without one too. See [mapped-pages.md](mapped-pages.md#reads-into-a-mapping) |
| Loads from a mapping on a paused node | Kernel | A load is no system call |
| Loads before a recall has dropped the pages | No violation | The writer's lock, and so its `close`, follows the recall |

Two rows were [fixed](inode-lock-evidence.md): an append beside a starved change of attributes, and one inside a stalled append.

## Callers that the node cannot see

| Item | Reason | Evidence |
|---|---|---|
| Path walks read the store. Renames and removals can take 1.5 s or 7 s. Go programs send a poll request | No violation | These cost only time |
| `RWF_APPEND`, `RWF_NOAPPEND` and offset -1 | Kernel | `fuse_write_flags` again, and outside the PID namespace `pid_nr_ns` gives the request the id 0 |
| Repeated data or `EINTR` around short reads | Tried | [Refusing every suspect read](asynchronous-calls.md#hidden-callers) failed ordinary calls, and `FUSE_ASYNC_DIO` misplaced data |
| Spliced pages stay cached | Tried | The row of splices above. The inode's lock covers those pages |
| `stat` beside both a change of attributes and a truncation | Tried | [The barrier](kernel-caches.md#two-more-cases-of-a-nodes-own-change) misses a reply that is already written. [The update](#stat-as-a-truncation-starts) cannot wait for the first call, because a hidden caller may hold the lock itself |
| Only root overrides an owner or a sticky directory | Kernel | `fuse_in_header` has no capabilities. The node refuses |
| `link` beside a removal whose name is also opened or rebound | Tried | [A second node id](#removals-without-a-thread-id) for every such lookup failed the opens. Ending it at the first open lets `link` fail again |

## The eleven entries that met neither condition

Each was first reproduced on real mounts. The figures are from 8 cores of a busy 32-core VM, with 2 nodes and one replica unless stated.
Lists have three alternating runs in order, and other figures one run.

For `bench publish --rate 400`, builds ran side by side for 15 s, with 1 to 2 s of steal time on the machine. The nodes' CPU time changed by
-0.5%, +0.3% and -0.2% for owners and ACLs. For the first versions of the other fixes, except that of appends, it changed by +2.5%, +1.1% and -2.6%.

### Owners and ACLs

A [subscription for every descriptor](subscriptions.md#owners-and-acls) had cost a store operation for each published file. But an open inode already holds the read horizon until
it has a pin, and the store reports a lease until that horizon passes it. So the node that changes an owner or ACL can find all openers:

| Opener | Found by |
|---|---|
| Open for over a second | Its pin. Directories now get one too |
| Opened after a lookup | The lease of that lookup. Without one, the `open` reads the entry, and on etcd or with hard links it writes the pin |
| The creator | The incarnation in the inode number, if its horizon is older than the replaced record |
| A directory under a lock or children lock | The pin, which is written before the release |
| A FIFO or device | Nothing, so all nodes are notified |

| Median of 300 calls, in ms | Before | After |
|---|---|---|
| Listing an empty directory | 0.28, 0.54, 0.63 | 0.38, 0.66, 0.22 |
| Open, append, close | 2.08, 1.62, 1.82 | 2.16, 2.43, 1.86 |
| `chown` of another member's file | 0.77, 0.47, 0.67 | 1.07, 0.88, 0.89 |
| Create, write, `fchown`, close | 2.71, 1.70, 1.87 | 2.05, 2.91, 2.49 |

The last two rows made two more reads. A condition in the commit has since removed those for the last row, which was not measured again.

Commit feecf5f notifies all nodes of every such change, which also covers `O_PATH`. On 8 nodes a `chown` took 5.28, 4.71 and 5.54 ms instead of 0.86, 0.77 and 0.76.

### stat as a truncation starts

A minimal FUSE server that delays its replies showed what this build of 7.3 does. It reports its own size only during a truncation or `fallocate` that
*extends* the file, and not during a copy. `lseek` waits for the inode's lock, so that part of the row was wrong. My first test used a `fallocate` that does not extend, and found nothing.

A starved `fstat` returned 0 after another node had set the size to 5. So the GETATTR of a `stat` now updates the kernel's size first, if another node has changed it and this
one may truncate. That still returned 10 for 50 beside a starved `chmod`, whose reply restores the old size. The update therefore waits for that reply, if /proc shows a `stat`.

### Moved directories

| Design | Result |
|---|---|
| **A rename's permission check moves the dentry of a moved ancestor** | Chosen. The kernel sends no such request for cached attributes, so those now need the locks of the ancestors too |
| New node ids for the former ancestors (8d0fd23) | It needs no lock. But `getcwd` in a former ancestor failed with ENOENT, and three of the eight cases of the test still failed |
| **Where `..` cannot be corrected, fail the calls whose path or symbolic link has it** | Chosen. A removed directory keeps its `..` if this node removed it, or no directory has moved since the node last saw it |
| Fail every permission check there (8be8f3e) | It also covers hidden callers, but `fstat` and `stat("file")` failed with ESTALE |

### Removals without a thread id

The retry is matched by the removed name, for a minute. A lookup of that name counts as the remover's if the directory's lock stays taken for 2 ms.
Two hidden threads linked and unlinked one file for 5 s:

| Design | Failed links | The same beside opens of one name | Opens that failed with ESTALE |
|---|---|---|---|
| No retry | 87 of 2,027 | 5 of 931 | 0 |
| A second node id for each such lookup (f2349b6) | 0 of 964 | 0 of 905 | 348 of 777 |
| **The same, until an open meets that id** | 0 of 899 | 12 of 1,273 | 0 |

A file with one name gets no retry if another node rebinds that name, because the readers of such names would meet the second id.

For racing renames of a FIFO or socket, the target's lookup fails with ESTALE if the directory's lock stays taken for 100 ms. The kernel's retry then finds no source.

### Appends of small buffers

Each buffer takes one of a request's 256 pages, so any request of 256 bytes can be a piece. A hidden caller's now keeps the exclusive lock until
[the inode's lock](inode-lock-evidence.md) shows the end of the call. That ends shared append mode for such records. Appends a second, from two nodes:

| Record | Before | After |
|---|---|---|
| 100 bytes | 22,516, 23,707, 25,188 | 23,106, 21,869, 25,395 |
| 1,000 bytes | 23,141, 21,032, 24,603 | 5,245, 6,117, 5,338 |
| 1,000 bytes with `fsync` | 1,421, 1,367, 1,357 | 262, 346, 319 |

### A node that is not root

It reaches any file, also one without a name, as `DIRECTORY/INODE` in a synthetic directory that only its own threads can look up. No program holds that directory's lock.
The root's lock is needed only when the kernel lacks the dentry, and a lookup gives up after 5 s. This replaced the probe by name. Directories are reached by their paths.
The hidden cases of the tests of sizes, modes, owners, appends and failed asynchronous writes passed once with nodes that lacked `CAP_DAC_READ_SEARCH`.

### 32-bit programs

/proc/TID/auxv shows the word size of a thread whose addresses are all below 4 GiB. A table translates the numbers of i386 and ARM. Only i386 was run.

### Leases

| Design | Result |
|---|---|
| The node opens each open file for writing too, so that `F_SETLEASE` fails (049b9cd) | `execve` failed with ETXTBSY, and an open took 5.8 ms instead of 0.5 |
| Each open notifies the subscribers, which open the file themselves (638bf9a) | It broke the lease, for one more read in every open. But the kernel granted a new lease while another node had the file open for writing |
