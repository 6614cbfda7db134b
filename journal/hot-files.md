Status: current.

# Hot files

48 mounts, one file, 32 shared cores. Other work kept the load average between 40 and 160 during most of these
trials, and rates varied by a factor of two between runs. Counts per operation from the nodes' metrics were
stable, so the decisions rest on them. Current figures are in [measurements-0.4.md](measurements-0.4.md#single-programs).

## Shared append against passing the lock

The same build with the switch to shared append disabled in `acquireExclusive`, three runs each, closed loop:

| Records/s | Passing the lock | Shared append |
|---|---|---|
| fsync after each record | 303 to 326, p99 1.2 s | 10,600 to 11,700 with four tailers, p99 46 to 58 ms |
| Buffered | 2,700 to 2,900 | 598,000 to 747,000 |

Passing the lock has no minimum hold time, so a buffered writer is recalled after a few records.

## Appends

| Change | Before | After |
|---|---|---|
| `chunkio.Read` sorts chunks by disk block. Records alternate between nodes in the file, but each node's are adjacent on the disk | 1.0 disk read per append record by the folder; 4.9 with four tailers | 0.24; 2.8 |
| A lookup of a shared log confirms the name from the inode's record, and a busy log is folded again after 2 ms in place of 20 ms. These two were measured only together | 3.9 store reads per commit with `--sync close`; 9,900 and 3,900 records/s | 2.8; 10,400 and 6,700 records/s |
| A read within the folded part lists no appends | | Not measured alone. The benchmark's tailers make 1 MiB reads at the end of the file, which it does not affect |
| Truncation to size 0 frees the appends without a fold | ENOSPC on a full volume | Succeeds |

**Wrong guess: four writers on a mount would share a commit.** With fsync a commit carries 1.2 records. The
kernel holds the inode's lock exclusively for each FSYNC and for each appending WRITE, so no write reaches the
daemon during an fsync. A mount therefore completes about one record per disk write plus commit, and 48 mounts
about 12,000 a second. FLUSH does not take that lock.

**The first run was misleading.** It gave 5,200 records/s with disk writes of 7 ms, because the disk file was
sparse. On a preallocated one the same build gave 10,300.

Small records in the store would remove the disk write and the folder's reads. That was not built, because file
data must live only on the shared disk.

An append used to write its chunks and then find the gate closed, after which the exclusive path wrote the data
again, aligned to the file's chunks. A node that has not appended for a second now reads the gate first. Only an append
that races with the closing still writes twice.

## Buffered appends fell by half

They went from 600,000 to 300,000 a second, and the guess was the read of `/proc/TID/syscall` for each write. That was the
smaller part. Thousands a second on a quiet 32-core VM, three runs each:

| Variant | 4 writers on each mount | 1 writer |
|---|---|---|
| Before | 270-287 | |
| Without the `/proc` read, which is incorrect | 327-333 | |
| Without polling of the FUSE device | 341-367 | |
| Without both | 410-443 | |
| A later build: inline answers, and polling ends after late yields | 277-305 | 350-355 |
| The same, with a pause of 100 times the yield's delay | 303-327 | 385-404 |
| The same, with neither polling nor inline answers | 359-378 | 579-621 |
| **Neither, while `/proc/loadavg` has more runnable threads than CPUs** | 344-370 | 560-579 |

A late `sched_yield` was thus a poor sign of overload, perhaps because each node is in a scheduler autogroup of its own. With
the chosen rule one thread's 4 KiB writes on the idle cluster ran at 17,700 to 19,300 a second, against 19,000 to 22,600.

The `/proc` read stays. None of these ways around it was built:

| Option | Verdict |
|---|---|
| Skip it below 256 bytes, where a request cannot be the first piece of a call | `RWF_NOAPPEND` would append |
| Skip it if the offset continues the previous append | With records of one size, a positioned write can have that offset |
| Raise the kernel's size above the largest file, so that only appends have such an offset | `ftell` after an append would return that size |

## Publishing beside appends

At 4,000 files/s beside 200,000 appends/s, the writer's p99 was 2,326 ms. Most of that was the method: both generators ran
from one shell, so they shared one autogroup against the 51 of the nodes and replicas. Under `setsid` it was 32 ms against
20 alone (one run each, on two VMs, the second with inline answers). Ending the polling under overload then took it from 36-74
to 27-37 ms, against 12-13 alone. The cores were 85% busy in that mix, and at 2,000 files/s the factor is 1.4.

The first append of every node also waited for its own turn, although the first in the queue had started shared append mode.
They now leave the queue together. With 32 simulated nodes that took the start from 112 store round trips to 48.

### A control on another volume

To separate interference inside the file system from competition for the machine, the hot file was also put on a second volume with
48 nodes and a store of its own. Writer p99 of `bench publish --rate 2000`, three runs; in the first the host took 1 to 2 cores away.

| Other workload | Same volume | Other volume |
|---|---|---|
| None, six runs | 9-13 | |
| `append --rate 10000` | 31, 15, 16 | 33, 15, 17 |
| The same, with a fold every 100 ms instead of 2 | 124, 40, 42 | |
| The same, with 4 ms between a node's append commits | 29, 15, 24 | |
| 200,000 buffered appends/s | 25, 13, 23 | 22, 20, 17 |
| `rewrite` | 31, 22, 21 | 18, 15, 17 |
| 47 spinning processes, each in its own session | 2,458, 1,958, 2,572 | |

Appends cost the same when they share only cores and disk, so priorities inside a node or the store have nothing to gain. Rarer
folds and paced commits (switches in commit 90f50b4) also raised the appends' own p99 in the quieter runs, from 33-48 ms to 147-532. Only
`rewrite` costs more on the same volume, probably through its 68,000 store reads a second. Slowing its readers down was not tried.
A repetition on the final code has no result: the host took up to 15 cores, and the p99 with no other workload was 24 to 2,245 ms.

## The lock queue

A hand-over of a contended flock took seven commits in a row: grant, queue for the inode, recall, release, lock,
publish, unlock. It now takes four.

| Change | Before | After |
|---|---|---|
| An unlock that has a waiter on another node releases the inode's lock in its publication | 1 recall per update | None |
| An fsync does so too if the lock was taken after a wait | The release is a commit of its own | It is not, but the next waiter still sends a recall, off the critical path |
| A waiter sleeps 1.5 ms per position in the queue, in place of 0.6 ms | 40 store reads per overwrite, 80 per flock | 23 and 40 |

Together, three runs each. The runs were not interleaved, and the later build had the higher load average (57 to 84
against 18):

| Workload | Before | After |
|---|---|---|
| `flock` | 82 to 89/s, p99 573 to 664 ms | 123 to 134/s, p99 373 to 412 ms |
| `overwrite` | 164 to 190/s, p99 338 to 377 ms | 164 to 191/s, p99 305 to 322 ms |

So the early release at fsync shows no gain in rate. With the cores saturated by `bench publish`, every step of a
hand-over waits for a CPU, and the p99 of both workloads is 1 to 2 s.

Not built:

- Waking the next waiter through its recall prefix would end the polling, at the price of two more key writes per
  hand-over.
- Merging the advisory unlock into the publication would save one of the four commits. A conflict on the advisory
  key would then discard the write buffer.
