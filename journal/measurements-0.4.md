Status: superseded by [Performance](../docs/performance.md), except for the workloads that have not been measured since.

# Measurements of 0.4.0, and estimates

These were the manual's figures up to 0.5.0. Only [Cost of the fixes](#cost-of-the-fixes) measures that release.

## Performance: publishing files

The main job is to publish a small file on one mount and verify it on another. On one 32-core virtual
machine with 48 mounts, leasefs saturates at **about 10,000 files/s**. The goal of 15,000 within 25 ms is missed; see [the limit](#the-limit).
No run on this page had an error or a wrong answer.

Only [Cost of the fixes](#cost-of-the-fixes) measures 0.5.0. All other figures, also on other pages, precede its fixes.

Other pages have the figures for [hot files, data and trees](#single-programs), for
[separate machines and failures under load](#scaling), and for the [key store](#key-store).

### Method

```sh
leasefs up --dir D --nodes 48 --disk-size 6GiB --preallocate --detach
setsid leasefs bench publish --dir D --warmup 3s --retention 2s --duration 4s --rate RATE   # open loop
setsid leasefs bench publish --dir D --warmup 3s --retention 2s --duration 4s --workers 16  # saturation
```

[Benchmarks](../docs/performance.md#workloads) describes the workload. One VM with 32 AMD EPYC cores and one virtio disk runs all nodes, three
replicas, the disk file and the load generator. Its host has other tenants. *Steal* is the CPU time that the host withheld,
from `/proc/stat`, in cores. Each core of steal costs 4 to 9% of the rate. Runs this short miss the store's compactions.

The *floor* is a separate program that makes a file's FUSE requests, store round trips and disk I/O, but has no locks, fences or storage engine.
The systems ran in rotation, three times. Values with semicolons are in the order of the runs, others are a median and range, and latencies are in ms.

### Cost of the fixes

0.4.0 (e4d441f) and 0.5.0 ran alternately, three times each, on Linux 6.18. The figures of 0.5.0 are of commit 744f3a0.
The host was shared, so ranges that overlap show no difference.

| 48 mounts, by the method above | 0.4.0 | 0.5.0 |
|---|---|---|
| Saturated files/s | 11,382 (9,778-12,229) | 10,360 (9,444-10,494) |
| The same with `up --max-txn-rate 20000` | 11,632 (11,631-12,259) | 9,777 (9,353-9,796) |
| Writer p99 at 6,000 files/s with that flag, ms | 31 (16-33) | 34 (31-42) |
| `bench append --duration 3s`, records/s | 17,062 (16,306-18,766) | 12,504 (12,098-12,867) |
| `bench overwrite --duration 3s`, operations/s | 307 (295-318) | 330 (301-336) |
| `bench flock --duration 3s`, operations/s | 229 (219-245) | 247 (214-262) |

| 2 mounts, ms | 0.4.0 | 0.5.0 |
|---|---|---|
| `tar -x` of `src/net` and `src/go` of Go's source | 2,419 (2,166-2,696) | 3,194 (3,119-3,268) |
| `ls -lR` of that tree on the other mount | 884 (803-917) | 920 (864-925) |
| `grep -r` of it | 477 (446-594) | 377 (362-408) |
| 500 new files by a shell's `echo x > FILE` | 849 (844-980) | 1,628 (1,502-1,684) |
| 500 new files by `: > FILE` | 597 (564-687) | 869 (748-873) |
| 500 writes of 4 KiB with `O_DSYNC` | 442 (382-500) | 445 (441-469) |
| 500 rounds of `write` and `fsync` | 502 (426-566) | 709 (692-738) |
| 120 SQLite transactions with a rollback journal | 862 (807-1,007) | 869 (859-985) |
| The same in WAL mode | 198 (192-220) | 749 (638-807) |

The [changelog](details/release-0.5.0.md#costs) has the causes.

### Latency against load

| Offered files/s | Writer p50 | Writer p99 | Reader p99 | Steal | The floor's writer p99 |
|---|---|---|---|---|---|
| 6,000 | 14; 7; 8 | 39; 17; 17 | 20; 7; 7 | 1.0; 0.1; 0.5 | |
| 8,000 | 45; 9; 10 | 203; 20; 24 | 106; 12; 13 | 4.3; 0.0; 0.1 | 22 (15-24) |
| 10,000 | 758; 19; 14 | 4,112; 65; 40 | 233; 42; 26 | 3.0; 0.4; 0.0 | 28 (21-32) |

### Saturation

| System | Files/s | Steal |
|---|---|---|
| leasefs | 7,200; 11,000; 12,600 | 6.3; 0.7; 0.0 |
| leasefs with the disk file and the store on tmpfs, as a stand-in for fast storage | 11,400; 13,900; 13,600 | 0.1; 0.0; 0.1 |
| Floor | 15,500; 15,200; 17,700 | 0.4; 0.5; 0.1 |
| MooseFS 3.0 with `--workers 4 --fsync` | 3,100; 3,400; 1,900 | Not recorded |

MooseFS ran one master and one chunk server with `HDD_FSYNC_BEFORE_CLOSE = 1`. At 2,500 files/s its writer's p50 was 5 (4-10) and its p99 144 (54-234).
It does less: its metadata is neither synced nor replicated, and it is not coherent.

### Variations

Saturated files/s in runs of 3 s, with at most 0.1 cores of steal:

| Variation | leasefs | Floor |
|---|---|---|
| `--directories 1` | 7,300 (7,200-8,000) | 7,100 (7,000-7,200) |
| `--task-share 1`: a directory for each task, without its removal | 12,100 (12,000-12,700) | 18,200 (18,000-19,100) |
| `--rename-share 0.33` | 11,200 (11,100-11,500) | 16,700 (16,400-17,100) |
| `--directories 4 --rename-share 0.33 --listers 8` | 9,300 (9,200-9,500) | |
| `--read-delay 2s --remote-delete --warmup 5s` | 9,500 (9,200-9,600) | |
| `--small-writes` | 11,800 (11,300-12,000) | |

### Busy machines

Four mounts on 8 cores with a busy loop on each, at 400 files/s, in two runs:

| `mount --nice` | Writer p50 | Writer p99 |
|---|---|---|
| -15, the default | 12; 12 | 36; 33 |
| 0 | 97; 216 | 475; 627 |

`up` passes 0, because its nodes share the replicas' machine. With 48 of them, -15 costs a fifth of the rate.

### Many files

On 40 million files, leasefs held **9,000 files/s for 10 minutes with a writer p99 of 37 ms**, and no call took over 375 ms.
It saturates at 13,000 files/s (10 s, p99 79 ms), which misses the goal of 15,000.

This is one run, with `--disk-size 12GiB --max-txn-rate 20000` and `--warmup 4s --retention 3s`. It followed
`bench populate --files 40000000 --data-interval 100`, which took 277 s, and a restart. The store's files fit in the page cache.
The first five rows are consecutive periods of the 10 minutes.

| Beside 9,000 files/s | Seconds | Writer p50 / p99 | Reader p50 / p99 | Slowest call | Steal |
|---|---|---|---|---|---|
| Nothing | 119 | 15 / 36 | 4 / 17 | 95 | 0.0 |
| `snapshot create` | 176 | 16 / 45 | 4 / 21 | 352 | 0.0 |
| The snapshot exists | 182 | 14 / 34 | 4 / 15 | 375, in the first second | 0.0 |
| `snapshot delete` | 10 | 15 / 33 | 4 / 15 | 124 | 0.0 |
| Nothing | 113 | 14 / 32 | 4 / 14 | 70 | 0.0 |
| `--cold-read-share 0.1 --cold-delete-share 0.1` | 15 | 15 / 36 | 4 / 18 | 128 | 0.0 |

The p99 was 19 ms for cold reads and 24 ms for cold deletes. A replica used up to 2.1 GiB of memory in the 10 minutes, and 3 GiB during `populate`.

### The limit

A file costs [about 30 events](../docs/architecture.md#publishing-and-reading-a-small-file): 23 FUSE requests, 3.3 store reads,
2.5 store transactions and 2 disk requests. Most wake a thread on another core. The machine's CPU is the limit:

| CPU µs for each file at saturation | leasefs | Floor |
|---|---|---|
| Nodes | 1,370 (1,210-1,800) | 860 (800-860) |
| Replicas | 380 (330-450) | 70 (60-70) |
| Load generator | 530 (460-790) | 510 (470-510) |

With few directories the kernel's lock of each is the limit, because an unlink or rename holds it for one commit.
Machines of their own remove the nodes' and the generator's share of the CPU.

## Performance: single programs, streams and hot files

One VM with 32 AMD EPYC cores, Linux 7.3 and one virtio disk with ext4 ran the nodes as root, three replicas, the disk file and the programs.
Its host is shared. The runs precede the [fixes of 0.5.0](#cost-of-the-fixes). Figures are the median and range of three runs, unless stated otherwise. The journal has [older runs](earlier-data-measurements.md)
beside MooseFS and JuiceFS, and of random I/O, large trees, memory and a nearly full volume.

### Single programs

```sh
leasefs up --dir D --nodes 2 --disk-size 3GiB --preallocate --detach
```

`TREE` is `src/net` and `src/go` of Go's source, with 1,053 entries. Commands that read or remove ran on another mount than the writer.

| Command | ms | ext4 |
|---|---|---|
| `tar -xf TREE.tar` | 2,082 (2,025-2,231) | 53 |
| `cp -a TREE` | 2,745 (2,346-2,934) | 74 |
| `rm -rf` | 970 (869-1,831) | 33 |
| `du -s` | 152 (105-159) | 7 |
| `du -s` again | 126 (122-169) | 6 |
| `ls -lR` | 279 (252-375) | 15 |
| `grep -r` | 289 (280-348) | 13 |
| `dd if=/dev/zero bs=4k count=16384 conv=fsync` | 526 (471-602) | 134 |
| `dd of=/dev/null bs=4k` of that file | 424 (409-426) | 26 |
| `awk '{s+=$1}'` on the output of `seq 8000000` | 1,098 (1,057-1,186) | 834 |
| `python3 -S -c 'import asyncio, ...'`: eight packages, with `PYTHONHOME` on the mount | 426 (306-656) | 101 |
| `sqlite3`: 120 inserts with a rollback journal | 842 (694-1,055) | 235 |
| The same in WAL mode | 204 (169-280) | 52 |
| 1,000 refused `flock(LOCK_NB)` calls from Python | 223 (189-307) | |

These ran on 8 cores of a busy VM, with `D` on tmpfs, so they wait for no disk:

| Command | Seconds |
|---|---|
| `rsync -a TREE` | 3.2 (2.6-3.2) |
| `micromamba create --offline -p ENV python=3.12 numpy`: 9,940 entries | 17.6 (16.1-21.1) |
| `ENV/bin/python -c 'import numpy'` | 0.67 (0.52-0.74) |

Each change waits for a synced commit on a majority of the replicas, and each close for the disk, whereas ext4 syncs nothing. For each file, `rm` makes
one commit, `tar` and `cp` two, and `rsync` five. Run several processes in different directories to go faster.

Every `read` and `stat` is a request to the node, because cached pages could be stale while it is paused. A program that looks up small pieces of a file
should map it once and keep the mapping.

### Streams

The same cluster, six runs:

| Command | MB/s |
|---|---|
| `dd if=/dev/zero bs=1M count=1000 conv=fsync` | 1,600 (1,340-1,990) |
| `dd of=/dev/null bs=1M` on the other mount | 2,200 (1,880-2,880) |

### Hot files

```sh
leasefs up --dir D --nodes 48 --disk-size 3GiB --preallocate --detach
leasefs bench WORKLOAD --dir D --duration 3s
```

| [Workload](../docs/performance.md#workloads) | Operations/s | p99 ms |
|---|---|---|
| `append` | 11,600 (11,400-14,100) | 44 (38-47) |
| `append --tailers 4` | 4,100 (2,700-4,500) | 102 (100-194) |
| `append --sync none --workers 1` | 514,000 (396,000-586,000) | About 1 |
| `overwrite` | 268 (259-283) | 218 (202-239) |
| `flock` | 206 (187-214) | 287 (276-344) |
| `rewrite`: the writer | 20 (8-24) | 76 (70-197) |
| `rewrite`: the 47 readers | 12,100 (7,800-13,600) | 12 (11-28) |

- The kernel admits one `fsync` of a file at a time, so a mount appends about one synced record for each commit.
- A change of the size waits for every [node that has the file open for reading](../docs/architecture.md#subscriptions).
- In `overwrite` and `flock`, each operation waits for the other 47 mounts.

## Scaling

What a cluster measured on 48 and 128 nodes, and estimates for a LAN and for 500 nodes.
The measurements precede the [fixes of 0.5.0](#cost-of-the-fixes).

### Test cluster

Nodes are VMs with 2 cores. The 3 replicas and 8 disk servers have 8, and the stripes are on tmpfs. All are AMD EPYC with Linux 7.3.
**The network is a user-space tunnel** on the VMs' own cores, with a round trip of 2 ms when idle and 3 to 7 ms under these loads.
Other tenants slow single VMs by up to 3x, so before each run **the least disturbed VMs were chosen**: 3 of 14 as replicas, and 48 of about 128 as nodes.
A leader that lost 3 cores to steal time gave a third of the rate.

### Throughput

The load has `--median-size 2KiB --mean-size 3KiB --retention 3s`, in a closed loop on a new volume. Default directories were measured for 6 s after 6 s. Task directories were
measured for 9 s after 20 s, which includes their `mkdir` and `rmdir`. Each figure is one run. No run had an error or a wrong answer.

| Nodes | Options | Files/s | Goal | Limit |
|---|---|---|---|---|
| 48 | `--workers 48` | **21,500; 25,800** | 15,000 | The kernel locks a directory during the commit of each unlink and rename, which takes 6 to 8 ms |
| 48 | `--task-share 1 --workers 96` | **26,900; 29,000** | 30,000, missed | The nodes' two cores, shared with the generator and the tunnel, or a slower leader's execution |
| 125 | `--task-share 1 --workers 40` | **31,700** | 60,000 on 128, missed | The leader executes a file's transactions in about 30 µs, on one core |

From 48 to 125 nodes the rate is 44% of linear. [The journal](pacing.md#results) has the floor beside these, and
[older runs](network-limits.md#other-configurations) with the default sizes and five replicas.

### Latency

An open loop on 48 nodes with `--workers 48 --rate RATE`, in ms from the scheduled arrival, one run each. The goal at 14,000 files/s, two thirds of saturation, is a p99 within
three times the p50 at light load. **It is missed.** A node that loses 40% of its CPU time cannot keep its share of that rate, which raised the write p99 of another run to 3.7 s.

| Files/s | Write p50 | Write p99 | Read p50 | Read p99 |
|---|---|---|---|---|
| 1,000 | 14 | 26 | 6 | 11 |
| 14,000 | 39 | 89 | 12 | 39 |

### Failures

The same load at 14,000 files/s, with a signal 5 s before the end. Cells have one value for each run, in seconds. A write is several calls, and counts from its scheduled arrival.
The run marked * was overloaded before the signal.

| Event | Slowest read or delete | Slowest write | Write p99 normal after |
|---|---|---|---|
| None | 0.18 | 0.3 | |
| Leader killed | 0.55; 0.61; 0.57 | 0.9; 2.2; 1.6 | 2; over 5; over 5 |
| Leader paused | 0.58; 0.71; 0.59 | 1.0; 4.6; 1.2 | 3; over 5; over 5 |
| Leader stopped with SIGTERM | 0.27; 0.59*; 0.25 | 0.5; 2.0*; 0.4 | 1; 3*; 1 |
| Follower killed | 0.16; 0.44 | 0.2; 1.2 | 0; over 5 |
| Follower paused | 0.11; 0.14 | 0.2; 0.2 | 0; 0 |

After a node was killed, 99.9% of the other nodes' deletes took under 0.35 s, in one run with default and one with task directories. The slowest with task directories took 7.6 s, because an `rmdir`
of a directory that the dead node has used waits for its fence. Network partitions and a paused node were not timed.

### Estimate for a LAN

**These are not measurements.** `go run ./test/scale/model -rate RATE -read TIME -commit TIME -disk TIME -cpu TIME` simulates a node's directory locks, workers
and event loop from mean times. Under load, the read includes an assumed wait of 2 ms for [pacing](../internal/store/doc.go), and the commit is that of an unlink.

| Load | Read, commit, disk and CPU, ms | Model: files/s; write p50 / p99, ms | Measured |
|---|---|---|---|
| Saturated | 5.8, 10.5, 2.8, 1.0 | 23,500; 33 / 183 | 21,500; 42 / 206 |
| 14,000 files/s | 6.2, 11.6, 2.2, 1.2 | 33 / 88 | 39 / 89 |
| 1,000 files/s | 2.0, 4.1, 2.1, 1.2 | 13 / 25 | 14 / 26 |
| 15,000 files/s, round trip of 0.2 ms | 0.5, 2.0, 0.5, 1.0 | 6 / 12 | |
| The same with commits twice as slow | 0.5, 4.0, 0.5, 1.0 | 9 / 22 | |

The commit of 2 ms is two round trips, a log write of 0.4 ms, and 1.2 ms for execution and waits. So the estimate at 15,000 files/s is a **write p99 of 12 to 22 ms**,
and a read p99 of 4 to 7 ms. It leaves out the store's checkpoints and garbage collections.

### Estimate for 500 nodes and 400 million files

Ten times the design's peak is 150,000 files/s. These limits follow from measured costs and the code, in the order in which a LAN would reach them.

| Limit | Cost | Reached at |
|---|---|---|
| 1. The leader | 100 µs of CPU for each file, of which 30 µs are on one core | **About 30,000 files/s** on these VMs. More replicas do not help; several volumes, each with its own store, do |
| 2. The store's cache | 400 million files take about 50 GB on each replica, against a default cache of 768 MiB | Calls on old files read the replicas' disks |
| 3. The log merger | One node rewrites a 4 KiB bitmap for each changed area, at about 10,000 areas/s | After deletes scattered over a full 16 TiB volume, freed space returns about 14 s late |
| 4. Heartbeats and horizons | About 10 requests/s from each idle node | 5,000 requests/s, about one core of the leader |

The work of a simultaneous start grows with the square of the node count, because each node checks that it can fence every member. One dead node holds
back the reuse of all freed space until its fence, which happens ten times as often with ten times the nodes.

## Other pages

### Key store

`leasefs store bench` sends the file system's mix of requests to this store or to etcd, and checks each
answer. A file is 2 key writes with `--retention 0`, and otherwise up to 14 writes and 10 compares.
`--cold-files N` first writes N files, once for each store, and then reads and deletes a random one for every fourth new file.

Three replicas and the load share one VM with 32 cores of an AMD EPYC and one virtual disk. Each row is one run on a small store, with tracing compiled in.
Start it with `leasefs up --dir DIR`, and `--store-only` or `--nodes 48`.

| Command | Files/s | A write, ms | CPU of all replicas for each file |
|---|---|---|---|
| `store bench --batch 8 --rate 20000` | 20,000 | p50 1.7, p99 9.2; a read 0.2 and 1.5 | |
| `store bench --batch 8 --rate 150000` | 58,000 | Overloaded | |
| `bench publish --rate 8000`, with 2.5 cores of steal time | 8,000 | In the leader: mean 3.5, p99 8.8 | 510 µs |
| `bench publish --workers 16` | 12,400 | In the leader: mean 3.9, p99 9.3 | 360 µs |

Under `bench publish`, a synced log write takes 1 ms on that disk, and a commit waits for about two. The journal has
[each stage of a commit](store-execution.md), [earlier runs](earlier-measurements.md#key-store) on 80 million keys, beside etcd and
of restarts, and [etcd's compaction stall](store-why-not-etcd.md).

### Quotas

On one shared 32-core machine, with the bundled store and three runs each:

| 48 writers on 6 nodes, until `EDQUOT` | Limit | Overshoot |
|---|---|---|
| A file each, in writes of 1 MiB | 1 GiB | 4 to 5 MiB |
| Files of 16 KiB | 128 MiB | 48 to 80 KiB |
| Appends of 64 KiB to one file | 128 MiB | 0 to 192 KiB |
| Empty files | 10,000 inodes | 14 to 25 |

Limits and snapshots have no measurable cost in the [saturated main job](#method). In four alternating runs of 6 s as an ordinary user,
it reached 11,780 to 12,230 files/s without them. With both limits and four snapshots it reached 11,750 to 12,500.

With 40 million files from `bench populate`, `quota list` takes 0.05 s. The first count of 3 million took 9 s, beside `bench publish --rate 1000`.

### Snapshots

In one run with 40 million files and 9,000 new ones a second, `create` took 175 s and [raised the writers' p99](#many-files) from 36 to 45 ms.
`delete` took 8.5 s. That snapshot added 415 MiB to the store; files with irregular names or more data take more. With 3 million files, on a VM that
other work kept saturated, one `restore --checksums` took 101 s and 307 MiB of memory.

### fsck

With 40 million files from `leasefs bench populate --data-interval 100`, `fsck` took 62 s and 313 MiB. That was one run on a
busy VM with 32 cores. `fsck` scans a volume that is in use twice, and needs another 512 MiB for a full 16 TiB.
