# Data path

Most trials ran at a load average of 60 to 140 on 32 cores, one run each, so only large ratios and counts mean
anything. Current figures are in [performance-data.md](../docs/performance-data.md).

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

## Trees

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

FUSE_ASYNC_DIO would give libaio a queue depth above 1, but the kernel then cuts reads at its own stale file size.

## An aged volume

A 1 GiB volume was filled to 95% with log-normal files, and a random quarter was replaced three times. Creates
kept their rate (1,100 to 1,700/s, p99 37 to 60 ms, against 1,200/s and 47 ms on the empty volume). In the last 5%,
however, a stream ran at 56 MB/s and `bench publish --rate 300` was overloaded, with a p99 of 2 s. Areas are 1 MiB
on so small a volume, so a claim, which is a commit, yields about 50 KiB. An area of a volume of 128 GiB or more
yields 6 MiB at the same occupancy. No volume of that size was filled.
