Status: current, and extended by [mapped-resize](decisions/mapped-resize.md) and [pinned-and-spliced-pages](decisions/pinned-and-spliced-pages.md).

# Mapped pages

All times are from a shared 32-core VM on Linux 7.3 at a load average of 50 to 180, so only large differences count.

## A recall that never ended

Eight threads loaded from a 512 MiB mapping. A `chmod` on another node took 31 s, and ended with the eviction of the healthy holder.
The release invalidated the whole file until no fill had been answered during a pass. Each fill waited only 10 ms, because the kernel
locks a page until its fill is answered, and `invalidate_inode_pages2_range` waits for every locked page of its range, in 6.12 as in
current kernels. A pass of more than 10 ms therefore always caused another.

| Option | Verdict |
|---|---|
| Delay fills for longer | Not built: an invalidation that meets a delayed page takes as long as the delay |
| Fail fills during a release | Not built: a failed readahead is harmless, but a failed `read_folio` is SIGBUS, and their one-page requests look alike |
| Release first and invalidate afterwards | Not built: a store in between would be lost |
| Turn off `FUSE_ASYNC_READ` | Not built: a prefetch would block its caller, and a large readahead would still lock pages whose request is unsent |
| Invalidate only the filled ranges, and keep answering fills | Tried in the simulation. It passed 1,500 seeds, but with faults that outpace the invalidations one recall made 1,595 of them |
| **The same, answer no fill, and do not wait for an invalidation that a fill overlaps** | Chosen. A fill proves that its pages are absent, so the set only shrinks |

Seconds for `chmod` of a 512 MiB file on another node:

| Threads | Three recalls, or two for stores |
|---|---|
| 8 load | 0.14, 0.15, 0.18 |
| 2,000 load | 0.24, 0.22, 0.20 |
| 6 prefetch single pages, 2 evict | 0.15, 0.18, 0.18 |
| 8 store at random | 2.2, 1.7 |
| 2,000 store at random | 4.8, 2.3 |

The kernel writes back one dirty page for each round trip of an invalidation, so eight run at once. Their total time still grows with the
dirty pages, and a node extends its recall deadlines for as long as invalidations complete.

**One case has no strict bound.** Readahead and writeback share 1,024 background slots. If unanswered prefetches hold them all, an
invalidation waits for a request that the kernel cannot send. A stalled drop therefore answers one fill at a time. That converges only
with probability. On 6.12 the same state can hide writeback from the wait below, which then fails with EIO. No test has produced that.

## Progress of two nodes with writable descriptors

FUSE reports neither a mapping's protection nor its first store, so loads through `O_RDWR` need the exclusive lock. Once recalls were
quick, a node could lose its pages before its threads had used them. A recall now waits until 1 ms after the latest fill, for 50 ms at most.
Loads in 2 s by eight threads on each of two nodes, in alternating runs:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without the wait | 885 and 967 | 767 and 1,045 | 1,047 and 962 |
| With it | 3,499 and 1,803 | 2,514 and 2,210 | 2,304 and 2,706 |

That is progress, but each handover drops all pages, so nearly every load is a fill.

## Stores that no reader saw

`cp` copied zeros from a file that was filled through a mapping, and another node read old content after a program had closed a file,
stored and exited. `fuse_vma_close` only writes pages back, and the RELEASE that published them is asynchronous.

| Option | Verdict |
|---|---|
| Publish before each reply to writeback | Not built: a commit for each request, and on 6.12 `munmap` does not wait for the reply |
| Readers recall every writer | Not built: each `tail` of a log would force a commit, and wait for dead nodes |
| Report a mapped file as all data | Not built: it fixes `cp` on one node, and makes it read every hole |
| **A flag in the inode, set before the first fill under the exclusive lock; readers recall such a writer** | Chosen. Other files pay a flag test |

A fill that takes the lock sets the flag in the same commit. LOOKUP does not recall, because it holds the kernel's directory lock and
a GETATTR follows it. On the writer's node a seek releases the lock, and `stat` only adds the cached pages to `st_blocks`, because
programs often call `fstat` on files that they map. The price is that `ls -l` on another node drops the writer's pages: no notification
writes pages back without dropping them.

**On 6.12 an invalidation is not enough.** That kernel copies a dirty page and ends its writeback at once, so the lock could pass on while
the WRITE was still queued. In QEMU, without the wait for writeback, the stores to the last 128 KiB of a 16 MiB file were lost.

Six alternating runs before and after the whole change show no difference beyond the noise:

| | Before | After |
|---|---|---|
| A new mapping of 256 MiB, MB/s | 143, 442, 442, 452, 449, 481 | 215, 448, 517, 424, 488, 315 |
| 200 SQLite WAL transactions from two nodes, s | 0.81, 1.23, 1.12, 1.02, 0.89, 1.06 | 1.06, 1.10, 0.82, 0.97, 1.13, 1.29 |

## Why the simulation had missed both

Its kernel had one lock for all pages of a file and instant invalidations, and a store counted as visible only after `msync`. It now locks
each page, recalls mappings whose threads keep faulting, and in sequential seeds reads, seeks and stats on any node while a page is dirty.

| Removed from the node | First seed that failed |
|---|---|
| The suspension of fills | 2 |
| The recall by a read | 2 |
| Cached pages in `st_blocks` | 5 |
| The release before a seek | 56 |

## Reads into a mapping

A review suspected that the reply to an asynchronous `O_DIRECT` read could block the event loop: `fuse_aio_complete_req` runs in the node's `write`, and locks
each page of the buffer. It cannot. `fuse_direct_IO` sends such requests only with `FUSE_ASYNC_DIO`, which the node does not negotiate, so the caller's
thread locks the pages. `TestDirectReadIntoAMappingEndsWithinItsSubmission` guards that.

Trying it found silent data loss in a plain `read`. Every read is direct, so the kernel pins the buffer and copies the reply into those pages. An
invalidation removes pinned pages from their file. While another node ran `stat` on the mapped file, 288 to 832 of 8,192 pages stayed zero, in 5 of 5 runs.
A second `mmap` on the same node did the same.

| Option | Verdict |
|---|---|
| Delay a recall during such a read | On paper. Pages that are present are pinned without a request, and `mmap` invalidates by itself |
| Fail the read if an invalidation overlaps it | On paper. It fails an ordinary call, and misses `mmap` too |
| **Store the data with `process_vm_writev` before the reply, and read it back** | Chosen. All 8 cases of its test failed before |

A node without writable pages tests one counter. Otherwise it lists the caller's shared mappings once after each page fill.

| Three alternating runs on a loaded machine | Before | After |
|---|---|---|
| 32 MiB into a mapping, ms | 116, 185, 90 | 234, 222, 144 |
| 4 KiB `pread` into other memory, without and with a writable mapping, µs | 93/94, 37/42, 91/82 | 89/121, 24/36, 36/42 |
