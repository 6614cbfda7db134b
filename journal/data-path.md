Status: current.

# Data path

Most trials ran at a load average of 60 to 140 on 32 cores, one run each, so only large ratios and counts mean
anything. Current figures are in [measurements-0.4.md](measurements-0.4.md#single-programs).

## Many streams on one node

`bench cold-read --workers 64` on three nodes read 17.9 GB from the disk to deliver 3.2 GB, at 222 MB/s. Each
stream read 8 MiB ahead, so 64 of them evicted each other's unread segments from the 128 MiB cache. The streams of
a node now share half of the cache: 3.7 GB from the disk, 1,418 MB/s, and a peak RSS of 378 MiB in place of 463.

A budget of unread bytes was rejected on paper: the first streams take all of it, and LRU still evicts their far
segments. The cost of the chosen rule is that a descriptor which is idle in the middle of a file still counts.

## Random 4 KiB overwrites

Each one reads and rewrites a 64 KiB chunk, and the read ran under the inode's mutex. Writes per second with fio:

| Variant | One thread, buffered | 16 threads, O_DSYNC | 16 threads, O_DIRECT and O_DSYNC |
|---|---|---|---|
| Read into the cache before taking the mutex (commit 33a67c4) | 1,341 | 235 | 1,182 |
| Keep the write as a patch, and read all patched chunks together at publication | 2,998 | 242 | 711 |

The loss in the last column came from the queue for the mutex, in which writes and syncs alternated: a sync whose
data was already published went on to publish the next thread's. It now returns instead, which took 653 to 721
writes/s to 1,102 to 1,526. The remaining cost of the patch is that a checksum error in the old chunk fails the publication, and not the write call.

The last column has FOPEN_PARALLEL_DIRECT_WRITES and the middle one does not, which is a factor of 3 to 5.

**Wrong guess: that flag would let 16 threads share an fsync.** With the flag on every file, `bench random` still
made one commit per fsync (687 for 735). FSYNC holds the kernel's inode lock exclusively. The likely cause is that
the thread which has just released it takes it again for its next write, before the next fsync runs. The flag also
lets overlapping writes of more than one request interleave, so it is set only for O_DIRECT, as on ext4 and XFS.

Patches were later moved into the background writes, 16 at a time, because the writer stood still at each publication while
about 90 chunks were read and written. `fio --rw=randwrite --bs=4k`, three alternating runs: 2,570, 2,639 and 2,583 writes/s
before, and 4,102, 3,909 and 3,795 after. Only a chunk's first patch goes early, so a small hot file still collects in memory
(6,222 to 7,322 before, 6,148 to 6,507 after). Sequential 4 KiB overwrites gave 5,779 to 5,950, then 4,902 to 6,269.

## Cached extent pages

The limit was 8,192 pages per inode, checked only on a miss. A sequential writer has one miss and then adds every
page that it publishes, about 1 MB per GB of file. This was found by reading the code. The limit is now per node
and checked on every insertion.

## One stream

CPU per MiB from a profile of `bench stream`:

| Step | Write | Read |
|---|---|---|
| The kernel's copy to or from /dev/fuse | 0.36 ms | 0.16 ms |
| Copy to or from the chunk | 0.13 ms | 0.07 ms |
| CRC32C, in the background | 0.17 ms | 0.09 ms |
| Copy to the fence's buffer, in the background | 0.10 ms | |
| io_submit, in the background | 0.14 ms | 0.10 ms |

The raw disk takes 0.65 ms per MiB. The one copy that could be removed from the caller's path is an eighth of a
call, and removing it means that chunks own FUSE request buffers, so it stays. A 1 MiB call from an unaligned
buffer is two requests. With 64 KiB calls, GOMAXPROCS=1 was faster than 10 (484 against 268 MB/s written), because
no second thread is woken.

### Shortening the caller's path

The caller's path of a 1 MiB write was a wake-up of the node, 0.32 ms in the read of /dev/fuse, 0.17 ms of copying,
a wake-up of the caller, and a 5 ms stall for every 64th call. Half of the read was `gup_fast`, which the device calls
for each page of the node's buffer. MB/s on 8 cores with two nodes, as lowest, median and highest of nine alternating
runs. Each row includes those above it. The raw disk wrote 1,356, 1,614 and 1,949.

| Change | `bench stream` | `dd bs=1M`, whose buffer is aligned |
|---|---|---|
| Before | 907, 1,041, 1,318 | 1,066, 1,245, 1,482 |
| Reply before the copy | 1,084, 1,223, 1,534 | 1,365, 1,624, 2,378 |
| Request buffers in huge pages | 1,112, 1,290, 1,823 | 1,551, 1,758, 2,327 |
| New contiguous data is published every 256 MiB | 1,144, 1,307, 1,654 | 1,398, 1,867, 2,244 |

The median of the last row is 81% of the raw disk. Later runs, with three nodes and `bench disk` as the reference, gave 57
to 75%, so the target of 80% is met only with aligned buffers. The last step is within the noise for the rate, but took the p99 of a call from 4.6 to 1.4 ms. Three alternating runs
had shown no gain from the early reply at all: the host's noise was larger than the gain. The early reply also broke
appends of several pieces, because the next piece looked for its predecessor before taking the mutex. A test caught
it, and those are answered after the copy.

### Polling for one busy thread

A request of a single thread cost two wake-ups of idle cores. After 32 prompt requests from one thread the reader now
polls the device for 250 µs before it sleeps. Three alternating runs:

| | Sleeping | Polling |
|---|---|---|
| `stream --call-size 64KiB`, MB/s written | 386, 267, 183 | 607, 581, 414 |
| The same, read | 375, 225, 210 | 540, 585, 354 |
| `ls -lR` of 2,081 files, ms | 1,738, 2,265, 3,479 | 1,358, 1,192, 1,856 |
| `du` of those, ms | 584, 1,027, 797 | 748, 723, 939 |
| 4 KiB rereads/s, GOMAXPROCS=1 | 5,121, 5,231, 6,978 | 12,899, 18,182, 23,279 |
| `bench publish`, 12 mounts, files/s | 1,798, 1,627, 1,557 | 1,361, 1,704, 1,559 |

`du` gains nothing, probably because the store reads of its small directories keep ending the series. The
`sched_yield` in the loop came later and was not measured alone.

Those nodes had one or two threads. With GOMAXPROCS=8 the gain is smaller, because each `Gosched` and each hand-off to a
worker wakes another thread: 22% of a profile of `du`. Yielding only once for each request did not help. Medians of seven
alternating runs, whose ranges all overlap:

| GOMAXPROCS=8 | Sleeping | Polling | Polling with one `Gosched` (not kept) |
|---|---|---|---|
| 64 KiB calls, MB/s written | 315 | 365 | 401 |
| The same, read | 273 | 365 | 319 |
| 4 KiB rereads/s | 5,916 | 9,850 | 7,573 |

The next step would be to answer requests that cannot block on the reader's own goroutine.

### Removing the node's own copy

On a quiet 32-core VM, MB/s as lowest, median and highest of five alternating runs of `bench stream --size 1GiB`. Each row
includes those above it. The last three are from another VM, whose disk was faster.

| Change | Write | Read |
|---|---|---|
| The raw disk | 2,196, 2,301, 2,717 | 1,995, 2,578, 2,958 |
| Before | 670, 1,207, 1,275 | 1,250, 1,336, 1,391 |
| Whole chunks stay in the request's buffer | 1,252, 1,324, 1,393 | 1,307, 1,402, 1,450 |
| A stream's consumed segments leave the cache, so their buffers are reused | 1,278, 1,323, 1,402 | 1,321, 1,533, 1,605 |
| Segments in huge pages | 1,211, 1,322, 1,558 | 1,371, 1,501, 1,712 |
| READ is answered by `writev` from the segments | 1,272, 1,352, 1,425 | 1,693, 1,953, 2,147 |
| Inline answers, except to large writes | 1,365, 1,494, 1,605 | 2,003, 2,386, 2,478 |
| Large writes inline too, and polling for them | 1,615, 1,652, 1,714 | 2,190, 2,328, 2,451 |
| 257 pages in a request, which needs a sysctl | 1,651, 1,819, 2,076 | 2,101, 2,309, 2,646 |

Huge pages gave nothing by themselves. They stay because `writev` makes the kernel pin the segments, but that step was not
measured without them. The second VM's raw disk wrote 2,638, so the default reached 63% there, and 83% on a third whose disk
wrote 1,964. Of a call's 0.63 ms, the kernel's copy into the node takes 0.27, and the node's answers 0.12.

**Wrong guess: that copy is slow because other cores have the buffer in their caches.** Clearing the next buffer while the
reader polls left it at 318 to 451 µs, against 347 to 396, on 8 cores.

### Three more attempts

A profile of the device's reader had 50% of its time in the kernel's copy and in polling, 12% in `process_vm_readv`, which
matches a large WRITE to its call, and 15% in the rest of the answer. MB/s as lowest, median and highest:

| Variant, each by itself | 32 cores, six runs in this order | 8 disturbed cores, nine runs |
|---|---|---|
| Unchanged | 1,514, 1,559, 1,781 | 1,095, 1,598, 1,732 |
| Answer the small second request of a call early too | 1,518, 1,673, 1,920 | 1,199, 1,475, 1,759 |
| Do not read the caller's system call, which is incorrect | 1,400, 1,737, 1,881 | 1,178, 1,523, 1,920 |
| Disk writes of 2 MiB instead of 1 | 1,604, 1,775, 1,931 | 1,120, 1,487, 1,893 |
| The raw disk | 1,753, 2,107, 2,587 | |

**Wrong guess: 2 MiB writes gain 14%.** They won all six rounds, but always ran last on a new cluster, and the unchanged code
first. With a new cluster for each build, five times in turn, and four such writes in flight instead of eight, the medians of 15
streams were 1,330 against 1,375 unchanged. The raw disk wrote 1,717. Calls of 64 KiB gave 566-717 against 569-665. None of the three was kept.

## Cold reads beside publishing

At 2 GB/s of cold reads the writer's p99 of `bench publish --rate 4000` rose from 11-24 ms to 198-256 ms, with 45% of the CPU
idle. The control was fio reading the disk file at that rate, with no node involved: 65-128 ms, and a higher median (30-56
against 13-18 ms). So the disk's queue, which the replicas' logs share on that machine, already breaks the latency target.
The longer tail was the readahead of 48 streams that start their next file together: 384 MiB, or about 120 ms of the disk.

Commit 90f50b4 has switches for the variants. Three runs each on 48 mounts; in the first the host took 1 to 5 cores away.

| Variant | Writer p99 at 4,000 files/s | Saturated files/s |
|---|---|---|
| Readahead of twice the sequential run, up to 8 MiB | 369, 242, 213 | 4,570, 6,150, 8,170 |
| The same in the idle I/O class, under mq-deadline | 226, 204, 190 | 3,950, 7,330, 6,870 |
| An eighth of the run | 127, 51, 64 | 3,210, 6,790, 7,960 |
| 1 MiB | 97, 52, 31 | 4,900, 6,730, 8,250 |
| 1 MiB, in consecutive requests of 256 KiB | 52, 36, 46 | 4,330, 7,240, 8,910 |
| Control: fio makes the reads | 108, 34, 53 | 5,120, 10,070, 8,480 |

Only the depth matters, and only for the tail. The I/O class probably fails because requests wait in the device's queue, beyond the
scheduler. But 1 MiB slows a single stream from 1,693-2,140 MB/s to 1,164-1,650. So the depth now starts at 1 MiB and grows
only when a read finds its readahead unfinished. On two more VMs:

| Growth | Writer p99, six runs | Unlimited cold reads, MB/s, six runs | One stream, MB/s, three runs |
|---|---|---|---|
| With the run, as before | 182-225 | 3,945-4,261 | 1,693-2,140 |
| Doubling after a wait | 35-69 | 3,964-4,170 | 1,704-2,290 |
| **1 MiB more after a wait** | 31-52, and 90 and 116 while the host took over 2 cores | 3,983-4,203 | 1,772-2,320 |

`cat` of 40 files of 8 MiB took 1.0-1.7 s, against 1.0-1.8 before. An earlier series gave p99 of 68 to 1,565 ms with no order
among the variants. It started to publish after a fixed delay, which could overlap the writing of the cold files, and lost up to 7 cores.
A repetition on the final code lost up to 15 cores, and gave 122, 4,391 and 270 ms. On 8 cores, with 6 mounts,
48 streams at 1,500 MB/s and 500 files/s, that code gave 34, 40 and 46 ms in turn with 123, 258 and 233 for 0.2.0.

### The disk's limit for that mix

fio ran on the disk file with `--direct=1 --ioengine=libaio` and huge pages, three times. Small I/O is `--rw=randrw --bs=32k --sync=dsync`
in four jobs, of which a file needs one write and one read. Three more jobs wrote synchronously, as Raft logs do.

| Load | 1 MiB reads, MB/s | Small pairs/s | Writes/s of one log |
|---|---|---|---|
| Large reads alone | 3,430-3,530 | | |
| Small I/O alone, 96 in flight | | 20,900-22,400 | 275-297 |
| Both, 16 and 96 in flight | 2,000 | 3,200-5,300 | 40-67 |
| Both, 48 and 192 in flight | 2,000 | 5,800-9,000 | 35-57 |

So the disk cannot hold 15,000 files/s beside 2 GB/s, and leasefs saturates in the same range as fio. A first series with one
job and small pages read at most 2,130 MB/s, which would have understated the disk. A control with the cluster on tmpfs has no
result: the first attempt met the slow search for holes below, and in the second the host took 7 to 13 cores.

## Memory under a mixed load

Each load alone stayed within 512 MiB. `du` of a million files in 16 processes, beside 32 reading and 32 writing streams on the same
node, did not. The live heap exceeded the collector's limit of 384 MiB. Three alternating runs on 8 cores:

| Limit of buffered writes | Peak RSS, MiB | Largest live heap | MB/s written | `du`, s |
|---|---|---|---|---|
| A quarter of the memory | 526, 515, 509 | 414, 397, 388 | 1,072, 920, 1,146 | 33, 35, 31 |
| **An eighth** | 481, 470, 463 | 360, 343, 342 | 1,192, 938, 990 | 28, 32, 29 |

## Requests in flight

A thousand threads with 1 MB calls on a thousand files took the writer to 697 MiB and the reader to 1,875 MiB, under
a limit of 512. With the limit on requests they took 396 and 257 MiB, and ran faster: 1,720 against 1,065 MB/s written,
and 2,291 against 656 read (one run each). The device is one queue, so the only back-pressure is not to read it.

| Option | Verdict |
|---|---|
| A short write | The kernel passes it on to the program |
| Spill payloads to a local file | File data would leave the shared disk, and on tmpfs it is memory anyway |
| A hard limit | Deadlocks: a recall waits for page writeback, which is behind the limit. So it is suspended during invalidations |
| One more read each second while nothing moves | Keeps interrupts working, but 60 writes behind a dead node's locks would slow the whole mount |
| **The same, after the limit has grown fourfold** | Chosen |

## Trees

The [children lock](directory-scans.md) has since replaced the first of these and its conclusions.

| Change | Before | After |
|---|---|---|
| Lock ahead across small directories (commit 7f3a2b1, removed): `ls -lR` of 7,123 files in 614 directories | 22,779 reads, 1,344 commits, 7.1 s | 14,126 reads, 1,796 commits, 9.0 s |
| The same, `du` | 12,768 reads, 1,276 commits, 4.6 s | 11,029 reads, 1,660 commits, 5.5 s |
| A writer's chmod commits together with its data and releases the lock: `tar -x` of 415 files as root | 1,810 commits; 3.3, 3.1, 4.0 s | 970 commits; 2.6, 3.5, 2.8 s |

The wrong guess behind the first was that store reads dominate a stat. A read takes 0.15 to 0.3 ms and a commit
1.8 ms, so a batch of ten locks does not pay. Attribute timeouts for locked files would halve the FUSE requests of
a stat. They were not built: an invalidation that overtakes the first LOOKUP reply is lost, so each recall would
have to wait for the timeout.

## Rereads through the page cache

Not built. With cached pages, read() revalidates when the attributes expire, and the reply deadline makes that
safe under a pause. sendfile and splice do not revalidate, and a stopped daemon cannot invalidate, so they would
return old data after another node's close. A watchdog process can be stopped too. Files keep direct I/O.

That was later tried, on Linux 7.3, with cached read-only opens and FUSE_AUTO_INVAL_DATA. A node read a file and was
stopped, and another node overwrote and closed the file after the fence. On the old descriptor `read` blocked, but
`sendfile` and `splice` returned the old bytes. With direct I/O all three block. `fuse_splice_read` goes straight to
`filemap_splice_read`, and neither an open flag nor a timeout changes that. A kill timer does not help, because a dead
node's pages still answer, and FUSE passthrough does not revalidate even for `read`. Until a patch of May 2026 that
function used the page cache for direct I/O too.

FUSE_ASYNC_DIO would give libaio a queue depth above 1, but the kernel then cuts reads at its own stale file size.

## An aged volume

A 1 GiB volume was filled to 95% with log-normal files, and a random quarter was replaced three times. Creates
kept their rate (1,100 to 1,700/s, p99 37 to 60 ms, against 1,200/s and 47 ms on the empty volume). In the last 5%,
however, a stream ran at 56 MB/s and `bench publish --rate 300` was overloaded, with a p99 of 2 s. Areas are 1 MiB
on so small a volume, so a claim, which is a commit, yields about 50 KiB. An area of a volume of 128 GiB or more
yields 6 MiB at the same occupancy. No volume of that size was filled.

### Claims by demand

A harder test filled the volume to 95%, removed a quarter, filled it to 99% and removed 4%. The old allocator failed it
with ENOSPC and left 27 MB unused, for three reasons: a chunk had to fit one area, a claim took one area, and a slow
writer never gave its area up. Now a chunk spans areas, and a claim takes up to 32 in one commit. The first run
afterwards wrote a stream at 621 MB/s in the last 5%, ran `bench publish --rate 300` with a p99 of 10 ms in place
of 7.7 s, and left 308 KiB.

The first version claimed as much as the last 50 ms had used. After one burst a node held half of a small volume for 2 s,
which a unit test showed. A node now claims ahead at most a sixteenth of what is unclaimed.

Twelve mounts overwrote, appended to and removed each other's files on a full 1 GiB volume for 90 s. There were 135 ENOSPC
errors, no node lost its lease, and no block leaked.

## Holes in a sparse disk file

`bench publish` without deletes, so that every write is a first write; 8 mounts on 8 cores, ext4 without a journal:

| Files/s, three alternating runs | | | |
|---|---|---|---|
| Sparse | 2,376 | 2,717 | 2,472 |
| Sparse, with the next area filled with zeros | 3,204 | 3,294 | 2,874 |
| Written before | 3,351 | 3,241 | 3,252 |

The fill doubles the bytes of a first write, so a node above 80 MB/s skips it, and a stream into holes still ran at three
quarters of the rate. Preferring written areas was not built: the search already starts at the lowest area, so a volume of
constant size stops meeting holes.

### The stall on 48 mounts

A long run on a new file had [a p99 of 1,286 ms](publish-path.md#third-round), and the guess was that all nodes fill their next
area at once. That was the smaller part. With areas of 128 MiB, each second's p99 was 110 to 220 ms from the start, because a
node's first area was never filled. It rose to 550-1,160 during the fills, and fell to 12-35 once the nodes used filled areas.

The kernel refuses `RWF_NOWAIT` for a hole, and the fallback was `pwrite`. On ext4 that holds the inode lock exclusively until the
data and the extent tree are durable, so all nodes' I/O waited for each such write. `io_submit` without the flag holds it only
for the allocation. The fence's barrier drains that write too, which `TestBarrierDrainsStalledWrite` now checks.

48 mounts on 32 cores, a new 32 GiB file, no deletes, three runs in rotation. In the first, the host took 1 to 4 cores away.

| Write into a hole | Fill | Writer p99 at 5,000 files/s | Saturated files/s |
|---|---|---|---|
| `pwrite` | The next area (commit 19fdb53) | 1,597, 426, 242 | 5,690, 7,720, 8,220 |
| `pwrite` | None | 416, 169, 151 | 4,280, 5,480, 5,730 |
| `pwrite` | 1 MiB at a time, just ahead of the allocations | 126, 22, 22 | 6,640, 8,720, 8,870 |
| `io_submit` | None | 35, 19, 17 | 8,700, 10,530, 10,930 |
| **`io_submit`** | **1 MiB at a time** | 19, 15, 15 | 11,360, 13,010, 12,500 |
| A preallocated file of 6 GiB | | 15, 12, 11 | 13,050, 15,350, 14,970 |

The fill stays for its 14 to 30% at saturation, and for file systems on which the fallback is still `pwrite`.

The first version searched for the first hole inside each claim. On tmpfs `SEEK_HOLE` visits every page under the inode lock, and
48 streams wrote 85 MB/s. The search now runs only in the filler, and not on tmpfs: 1,450 to 3,530 MB/s on a disturbed host.

## What the local disk costs `bench publish`

Six saturated mounts on four shared cores, with a preallocated file on ext4. The disk path had about 5% of the CPU time: `io_submit` 2.2%, the kernel's workers 1%, checksums 0.8% and the rest copies. Allocation and
freeing had under 0.5%. All nodes then switched among three variants at random every 0.45 s, in three runs:

| Variant | Files/s | Wait for a file's write, ms |
|---|---|---|
| Unchanged | 682; 860; 705 | 2.8; 1.9; 3.1 |
| Without `O_DSYNC`, which is incorrect and bounds any gain from syncing less | 826; 842; 652 | 1.5; 1.1; 1.9 |
| Without groups | 745; 861; 677 | 2.4; 1.9; 2.7 |

Neither changes the rate beyond the noise, and a writer's p50 was 36 to 44 ms, so nothing was changed. 48 mounts on 32 cores were not measured, and may contend more for the file's inode.
