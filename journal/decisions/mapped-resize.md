Status: in use since 0.6.0. It replaces announced truncations and four timeouts.

# A truncation beside mapped pages stops its caller

## Problem

`fuse_do_setattr` suspends writeback until the reply to a truncation, so a node with dirty pages cannot release its lock meanwhile. The truncation
waits for other nodes, which can need that lock. 0.5.0 broke each such cycle with a timeout, and then reported success.

| Row | Timeout | Result |
|---|---|---|
| W5 | 100 ms for subscribers | The call returned before other kernels had the size |
| L1 | The same, and 500 ms for a size limit | A store after the call was lost, in 3 of 132,000 |
| L3 | None: an announcement replaced the wait for appenders | An earlier append followed the new end |
| E4, E5 | 5 s for proof that the kernel had applied a reply | A store of zero was lost, or calls hung for 60 s |
| W7 | | Stores beyond the old end stayed: on kernels that do not zero them, and when a recall wrote the page back first |

## Options for the cycle

The kernel functions are those of Linux 6.12.124 and of a later `fs/fuse/dir.c` and `notify.c`.

| Option | Verdict |
|---|---|
| `EBUSY` whenever another node has the file open | Prototyped. It passed W5's test, but failed six other POSIX tests, and needs a search of all mappings to spare SQLite |
| Reply `ERESTARTSYS` | `fuse_dev_do_write` rejects errors below -511 |
| `ESTALE` | The kernel repeats only a call by path, and only once |
| `EINTR` | [Built earlier](../bugs/b44-truncated-appends-reappear.md): 15 of 15 calls failed |
| Drop the pages at the earlier read of `security.capability` | [Built earlier](../bugs/b17-truncation-deadlock.md), and undone |
| Read the dirty pages with `FUSE_NOTIFY_RETRIEVE` | On paper. It needs no writeback, but only an invalidation stops further stores, and that blocks one thread for each dirty page |
| Subscribers acknowledge as soon as their kernel has the size | On paper. Their `stat` still waits for the page, and a following extension must wait for that `stat`, with writeback suspended again |
| Hold the caller in `invalidate_inode_pages2`, with a locked page | On paper. It keeps the kernel's lock of the file, and needs a page within the new size |
| **Reply, and stop the caller with `ptrace` as it leaves the kernel** | Chosen |

A stopped caller holds no kernel lock, so its wait is in no cycle. The permission is that of `/proc/TID/syscall`, which every caller already grants.
A wait before the effect replies `EINTR` and then restarts the call. The restarted call does not wait for appenders again, because their later appends overlap it, so it cannot starve.
A wait after the effect delays the return. The result register holds `EIO` meanwhile, so the death of the node cannot produce success.

The node stops a caller only when its wait has blocked a drop of pages, or has met a size limit. A caller under a debugger or `strace`, and a worker of io_uring, cannot be stopped.
The first kind of wait then gives `EBUSY` without an effect. The second goes on, and gives `EIO` after it has blocked a drop for 20 s.
The code for ARM64 compiles, and was not run.

## Proof that a reply is applied

The probe of the kernel's lock fails when the next holder blocks before its first request, as a write does on a locked page. The node now also inspects the call.
It is finished if its thread has exited, is blocked in another call or outside the FUSE function, waits for the file's lock, has sent a later request, or has gained three ticks of user time.
If its stack shows a wait for a page, a fill is answered under the size limit, as it was after 500 ms.

That last case is harmless now. No call that raised the size above the limit has returned, nor has an `fsync` or `close` after such a write, because each waits for
this node's refresh, which ends the limit and drops the page. So the store is one beyond the end that this kernel is promised to have.

| Option | Verdict |
|---|---|
| CPU time of the thread | A guess: dropping a large page cache takes seconds in the kernel |
| fanotify's event after the call | On paper. Exact, but it needs a mark, and so a request, before each reply |
| A marker in the reply's `st_blksize` | On paper. Each GETATTR and LOOKUP would have to read it before replacing it |

## Stores beyond the old end

The node omits them from the writeback of that page until its next fill. That is safe only if the page is dropped before the call returns. The kernel does so if the reply changes its size, so
the node raises no size meanwhile. If it cannot guarantee that, the old size becomes a size limit, which the call removes before it returns.
Zeroing them with `FUSE_NOTIFY_STORE` was rejected on paper: it needs the page's lock, which a recall holds until the reply, and it misses a queued copy before Linux 6.16.

## Results

Three nodes on four cores of Linux 7.3 took turns in each of these, one run each, and all results were right.

| Program | Work | Seconds |
|---|---|---|
| SQLite with `mmap_size` and `auto_vacuum`, in WAL mode and with a truncated journal | 300 inserts, and 60 updates that shrink the file | 19.7 and 11.0 |
| LMDB with a writable map | 180 increments, each after a change of the map's size | 3.8 |
| `numpy.memmap` | 180 extensions, each with a store to the new element | 2.2 |

On Linux 6.12, 0.5.0 fails `TestExtensionBesideARecallZeroesStoresBeyondTheOldEnd`. Three attempts to show that fault on 7.3 failed, two of them beside another node's `chmod`.

`TestTruncationsBesideSharedAppendsAndStores` had been left out of the runs on 6.12, before [the probe of the queue](../bugs/new-late-writeback-beside-a-close.md) was added.
At f388a91 it failed there in its 17th run, with the rejected late page that the probe prevents. It passed 6 of 6 runs before this design, and 69 of 69 with it.

**A wrong first version** read the user time from `/proc/TID/stat`, which sums the whole process. A starved `chmod` then counted as finished, and a `stat` returned an old size in one run of CI.

**A second fault** came from an independent test. `umount -f` aborts a request without its handler's reply, so the node stopped the thread's next call, and `nanosleep` returned `EIO`.
The node now confirms after the interrupt that the connection is alive and the thread is in the same call. Otherwise it detaches without a change.
