Status: current.

# The publish path: roofline, variants, and why 30,000 files/s is missed

All runs here: 32 cores, 48 mounts, three replicas, a pre-written disk file, `bench publish` with 3 s of
retention, 4 to 5 s measured. The host of the virtual machine has other tenants, and their load moved
results by more than most changes did.

## Roofline

| Resource | For each file | Measured limit | Files/s |
|---|---|---|---|
| FUSE requests | 14.5, and 2 more for directories whose timeout has run out | go-fuse's loopback example over tmpfs, with kernel caching and no coordination, saturates at 28,200 to 30,800 files/s with p99 near 100 ms | about 30,000 |
| The same through a disk | 1 synchronous write and 1 read, of 30 KiB on average | fio: 21,000 such writes/s, or 45,000 such reads/s, on one queue | about 14,000 |
| Store apply loop | 15 key writes and 10 compares | `store bench`: 18,000 to 27,000 files/s | about 22,000 |
| The kernel's directory lock | An unlink or rename holds it for one commit | 5,000 to 6,200 files/s when all nodes share one directory | |
| CPU | 3.6 ms at 6,000 files/s: nodes 1.85, store 0.95, generator 0.55, the rest interrupts | 32 cores | about 9,000 |

Saturation is 7,900 to 9,600 files/s, so CPU is the limit, and the disk is 1.5 times higher. A file system
that does nothing at all only just reaches the target here, and not within 25 ms. The CPU goes to wake-ups
([wake-ups.md](wake-ups.md)): 26 events for each file, at 60 to 130 µs each with both ends counted.

## Variants

Commit b5cef21 has a switch for each. At 5,000 files/s, three runs each in rotation, writer p99 in ms. The
columns are in order of falling contention on the host.

| Variant | Run 1 | Run 2 | Run 3 | Reader p50 in run 3 | Cores in run 3 |
|---|---|---|---|---|---|
| Defaults: 2 lanes, 2 reads in flight, deferred create, no lock for a small read | 74.2 | 31.4 | 25.3 | 3.4 | 18.5 |
| Shared lock at open, released by a later batch | 32.3 | 28.5 | 21.8 | 5.5 | 18.5 |
| Synchronous create | 37.6 | 43.5 | 24.6 | 3.5 | 19.2 |
| 1 lane | 34.6 | 40.2 | 25.0 | 3.1 | 18.4 |
| 4 lanes | 33.8 | 27.4 | 24.6 | 3.1 | 18.8 |
| 1 read in flight | 41.0 | 28.2 | 23.6 | 3.5 | 19.2 |

Nothing stands out of the noise. DIRREADS, the use count at which a directory is locked, was not run.

- **Locking at open** trades three reads for a commit. I expected 10% less CPU and saw none, and the reader
  is 2 ms slower. It also makes a single `cat` wait for a commit, so small reads stay unlocked.
- **The deferred create** shows no clear gain with 256 directories, where the hottest has 16% of the files. It
  stays because it halves the commits made under a directory's lock, but that case was not compared.
- **Fewer requests in flight** do not batch more, because one node has too little concurrency: 100 files/s
  at 0.5 ms a read. Two stay, so that one large listing does not hold up every lookup.

## The deferred create

MKNOD followed by OPEN moves the commit out of the directory lock, but `mknod(2)` sends the same MKNOD and
nothing after it. Reading the caller's system call from /proc would tell them apart, at the price of ptrace
access. With `default_permissions` there is a better place: after CREATE the kernel drops the lock, checks
permissions on the new inode, and for that sends a GETATTR that `open` must wait for. ESTALE from it restarts
the walk once.

## Second round

[Read leases](read-leases.md) and batched directory times halved the store reads, and the store's own commit path got
shorter. The rest of the profile is flat: no function of a node has more than 3%, and what stands out is the first touch of
anything after a wake-up.

Separate runs differ by more than these changes do, so I used two methods that cancel the host's drift. For code, the nodes
of one cluster run different builds, and their CPU times are compared. For settings, one long run switches between them
every 2 s, and the medians of the seconds are compared. Both ran on 20 cores with 30 mounts.

| Change | Result | Kept |
|---|---|---|
| Reuse the latest worker, not the oldest; grow a new goroutine's stack in one step | Node CPU -2.2% and -4.4% | Yes |
| No request metrics | -0.5% and -1.8% | No |
| GOGC 50, for a heap that stays warmer | +2.5% and +0.5% | No |
| Huge pages for the heap, by `madvise` at start | -2%, and 23 MiB more | No |
| Huge pages for heap and text, collapsed from outside (separate runs) | -7% for the heap, nothing for the text | No |
| Each node pinned to a core, at 4,000 files/s | Writer p50 / p99 7.4 / 21.0, against 7.8 / 17.2 | No |
| The same at 5,500 | 25 / 73, against 26 to 31 / 76 to 83 | No |
| Pinned nodes, and five cores for the replicas | 7.2 / 19.6 | No |
| Replicas with 100 µs time slices; at nice -15 | 7.4 / 18.9; 7.8 / 20.1 | No |

Single runs on 32 cores with 48 mounts, at 7,000 files/s and then saturated:

| Change | Writer p50 / p99 | Transactions for each file | Saturated files/s, and transactions for each file |
|---|---|---|---|
| None | 12.9 / 34.3 | 2.6 | 10,070; 1.1 |
| 1 lane | 14.9 / 35.8 | 1.8 | 10,140; 0.7 |
| The kernel's `fuse.wake_here=Y` | 11.0 / 28.6 | 2.8 | 10,250; 1.1 |
| Replicas and nodes at a higher priority than the generator | 13.6 / 36.0 | 2.6 | 10,220; 1.0 |

A single run had shown 22% less node CPU with pinning, and I nearly built it into `up`; the switching runs did not confirm
any gain in latency.

At saturation the processes use only 24 of the 32 cores, so the earlier "CPU is the limit" was too simple. Three things meet
there. A node is runnable but waiting for a core for longer than it runs. A synchronous write takes 1.4 to 3 ms on the one
virtio queue that the data and three Raft logs share, and a commit waits for up to two of them. And an unlink holds the
kernel's lock of its directory for a whole commit, so the hottest directory's lock is held for over half of the time
(estimated from those latencies).

### Long runs

At 5,000 files/s on the 40 million files, the writer's p99 over 300 s is 46 ms although most seconds are near 17. The bad
seconds coincide with steal time, or with all three replicas compacting at once (store writes of 110 MB/s instead of 30, and
up to 445 MB of discards in a second). I tried Pebble's `TargetByteDeletionRate` of 16 MiB/s. It flattened the discards, but
the host took 5 to 9 cores away during that run, so I have no result and left it out.

### etcd

The stock store saturates at 1,800 files/s with the same node code. A profile at that rate has its apply loop at 57% of a
core on each member, 60% of that in the key reads of our compares.

## Third round

Counting requests for each file found one plain waste. The read that finds the end of a file of 256 KiB or more asked for
fewer bytes than the file has, so it committed a shared lock for readahead. That was 1.7% of the files, which is all of a
p99, and an unlink within 2 s then recalled the lock while it held the directory. A reader now locks only if the rest of the
file takes more than three calls.

On [separate machines](separate-machines.md) the hottest directory's kernel lock was the limit. An unlink held it for 4.4 ms
here, of which the commit was 2.8 and the wait for a lane the rest. So a commit under that lock takes a spare lane if the
node has changed the directory in the last 40 ms.

Both together, with old and new nodes in one saturated cluster of 30 mounts: writer p99 75 to 61 ms, reader p99 54 to 46 ms,
and the same CPU time. At 6,000 files/s only the reader's p99 moved, from 5.8 to 5.3 ms.

Settings were switched every 2 s as before. Each cell is files/s, then writer and reader p99. The last column is from 48
mounts on 32 cores with the replicas at nice -8, the others from 30 mounts on 20 disturbed cores.

| Lanes | Reads in flight | Spare lanes | Saturated, run 1 | Saturated, run 2 | 7 workers | Saturated, 48 mounts |
|---|---|---|---|---|---|---|
| 2 | 2 | None | 8,830; 85, 58 | 8,770; 83, 56 | | 9,100; 130, 80 |
| **2** | **2** | **Busy directories** | 10,410; 69, 47 | 9,510; 76, 52 | 8,040; 34, 18 | 9,650; 107, 60 |
| 2 | 2 | Every removal | 9,350; 80, 57 | | | |
| 2 | 8 | Busy directories | 8,880; 86, 58 | 8,540; 82, 58 | | |
| 1 | 2 | Busy directories | 10,020; 68, 48 | 9,720; 72, 49 | 7,560; 34, 17 | 10,540; 92, 48 |
| 1 | 1 | Busy directories | | | 7,030; 39, 17 | 10,740; 90, 50 |

One lane wins only where the leader is short of CPU, and lets one slow transaction stop a node, so two stay. Letting small
disk writes run side by side instead of in groups changed nothing.

| Other attempts | Result |
|---|---|
| Profile-guided optimization | Node CPU +2.4% and +2.9%. I had expected a gain; the code is cold, and inlining makes more of it |
| The whole heap in huge pages | Page faults for each file fall from 5.3 to 0.4, but node CPU only by 1 to 3% |
| Nodes confined to 1, 2, 4 or 10 cores | Node CPU -5%, -3%, 0, 0. With all nodes on 3 cores each: 7,940 files/s against 8,040 |
| Nodes under SCHED_IDLE, so that a caller wakes on the node's core; under SCHED_BATCH | 13,350 and 12,630 files/s against 13,030, single runs |
| Replicas at nice -8, or -20, instead of -15 | 9,100 against 10,820; 6,110 against 8,040. Threads that share a core with a much heavier one starve |
| Nodes with the generator's weight for each core | The generator waits less for a core, at the same rate |

The host decides more than any of this. Nearly the same code saturated at 13,000 files/s on 20 cores of a quiet host, with 0.72 ms
of node CPU for each file, and at 8,300 on 32 cores of a busy one, with 1.5 ms. fio reaches 16,000 to 19,000 pairs of a
synchronous 32 KiB write and a read each second on that disk, with no Raft log beside it.

A disk file on tmpfs showed 20% of the nodes' time in `SEEK_HOLE`, which walks to the end of a file without holes at every
claim of an area. The allocator now remembers the last result.

A 300 s run on 40 million files had a writer p99 of 1,286 ms, where the earlier one had 46. I suspected the store's new
pacing of compactions. A repetition with disk counters showed the sparse disk file growing by 500 to 830 MB/s in the bad
seconds: nodes that start together reach the middle of their first area together, and each fills its next one. Pacing that
fill is the next step. I did not run 0.1.0 on an equally new disk file, and a test suite shared the machine during the
repetition, so the cause is likely but not proven. It was only [a part of the cause](data-path.md#the-stall-on-48-mounts).

## Fourth round

I first asked what the slow creates have in common, with a generator that timed each call. 48 mounts on 32 cores, from the
quietest of three runs, in ms:

| Files/s | Mean `open`; `close` | The same in the slowest 2% | Writer p99 | Without renames | Also without the 9 busiest directories and files over 200 kB |
|---|---|---|---|---|---|
| 5,000 | 4.9; 4.8 | 10.3; 9.3 | 24.4 | 22.3 | 22.0 |
| 7,000 | 7.2; 6.3 | 18.4; 12.9 | 37.4 | 35.1 | 34.4 |
| 8,500 | 13.3; 10.4 | 39.4; 19.2 | 70.0 | 64.3 | 59.1 |

I had expected the busiest directory to make the tail. It does not: every step slows down together, in bursts of 50 to 200 ms.
A `write`, which is one FUSE request and no I/O, took 0.3, 0.5 and 1.0 ms, and a `close` took 10 to 16 times that.

| Attempt | Result |
|---|---|
| An idle-priority thread that spins on each core, so that no virtual CPU halts. This bounds what polling in the nodes could gain | 5,740 and 5,520 files/s saturated, against 5,910 and 6,290, on 20 disturbed cores |
| The same at normal priority with `sched_yield`, as a polling node would run | 5,240 and 5,530, and an offered 4,000 files/s were not held |
| Decoding the nine frequent requests without go-fuse, whose 1 KiB for each is half of what a node allocates (commit cd82c68) | Node CPU -6.6%, -6.2% and -4.7% beside unchanged nodes; writer p99 67, 126 and 157 ms against 62, 134 and 146 |
| With that, answering OPEN, CREATE, WRITE and RELEASE on the reader's goroutine | No further change in CPU time |

The decoder would save about 3% of all CPU time, and would need its own copy of go-fuse's interrupt handling, so the next commit removes it.

### The release figures of 0.3.0

The curve and the sparse file ran on 5ea7302, and the rest on 628a49d. All three machines lost 4 to 18 cores to their hosts for
most of the time. docs/performance.md has those runs, except these at 6,000 files/s on the machine of the variations:

| Version | Writer p99 in ms | Steal in cores |
|---|---|---|
| 0.3.0 | 23.2; 477; 59 | 0.3; 7.8; 2.0 |
| 0.2.0 | 6,193; 1,196; 50 | 13.6; 9.0; 3.6 |

Two questions remain. In the one quiet round 0.3.0 saturated at 10,536 files/s against 11,562, with 1.24 + 0.45 ms of node and
replica CPU for each file against 1.18 + 0.43, so a small regression is not ruled out; it reached 11,156 on a sparse file in the same round.
And the 300 s run had 8 cores of steal and a p99 of 4,719 ms, so it does not show whether the paced fill removes the earlier peaks.

### Those two questions, answered

Five alternating pairs on a mostly quiet machine show no regression: medians of 11,166 and 10,732 files/s, the first inside the range of
the second. Three pairs on another machine gave 7,420, 9,625 and 11,226 against 6,596, 9,222 and 11,398, each pair in step with its steal time.
The 300 s run with 1.9 cores of steal had a p99 of 52 ms and no second above 250 ms, so the peaks of the sparse fill did not recur in it.

## Fifth round: is it the generator?

At saturation a fifth to a third of the cores were idle while about 100 of the generator's threads and 23 of the nodes' were runnable
(`schedstat`). I suspected the generator: one process, one descriptor table, one scheduling group, and 128 Go processors for 768 threads.
Two rounds each, with 0.3 to 5 cores of steal:

| Generator | Saturated files/s | Steal | Writer p99 at 8,000 files/s, ms |
|---|---|---|---|
| `bench publish` | 7,840; 10,050 | 3.7; 0.9 | 635; 65 |
| With a `sync.Pool` and 1,024 processors | 8,370; 10,750 | 2.7; 0.9 | 1,004; 76 |
| The same calls from C, one process for each mount | 8,870; 10,730 | 2.7; 0.9 | 184; 47 |
| The same, each process in a scheduling group of its own | 8,100; 10,390 | 3.7; 0.9 | 88; 42 |

So the generator costs at most about 7% of the rate at equal steal. Near saturation its p99 is higher than that of the C program, but so was its steal in the
quieter round. It stays as it is, apart from [one mutex](load-generator.md#a-mutex-in-the-read-latency).

Nor is it the disk or the busiest directory alone: with everything on tmpfs, saturation was 12,640 against 11,250, and 12,880 with
evenly used directories as well. In a profile of the whole machine, 30% of the samples are idle and 21% are in two scheduler functions
that run at each wake-up; no function of leasefs has 0.5%. This kernel's command line has `sched_vcpu_pack=15`, which by its name
keeps threads on fewer virtual CPUs and may explain the idle ones. It is the machine's setting, so I did not test that.

## Not built

| Idea | Expected gain | Why not yet |
|---|---|---|
| A create delegation on a directory, so that create and close are one commit | One of 2.4 commits; most for one thread, as in `tar -x` | If the delegate is fenced, an `open(O_EXCL)` that has returned is undone and another node's succeeds too, which breaks P3. A reader that follows at once would also recall it |
| Answer the permission GETATTR from the LOOKUP before it | 1 read | Wrong: an `fstat` after `open(O_PATH)` looks the same |
| Kernel timeouts for a file's attributes under a read lease | 2 requests, about 5% | The lease would have to cover the 500 ms that a woken caller may take, and every new leader would wait that long |
| FOPEN_NOFLUSH for readers | 1 request | `close` would no longer release fcntl locks |
| FUSE over io_uring, which answers on the caller's core | Most of the cost of 14.5 requests | Off by default in the kernel, so it would not help default installations, and go-fuse lacks it. I had guessed 2x, but the kernel's `wake_here` switch, which has a similar effect, gave about 10% |
| Move an unlink's commit out of the directory lock, through the kernel's retry after ESTALE | Up to 20% of p99 near saturation; most with one directory | Five more requests for each unlink, and a retry that dies leaves a removal that took effect but reported an error |
| Skip the store read of a create's LOOKUP by reading the caller's system call | 1 read | The probe is needed in all three lookups of a file, which costs about what it saves. It also cannot tell the last component from one of the same name behind a symbolic link |
