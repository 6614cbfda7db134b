Status: superseded by [Performance](../docs/performance.md); kept as a record of measurements.

# Measurements of earlier versions

These runs predate 0.4.0. The linked pages have their methods and hardware.

## Key store

See [Key store](measurements-0.4.md#key-store).

Beside etcd 3.7.4 on an empty store, alternately, three runs each, with version 0.1.0 and `--nice 0`:

| `leasefs store bench --dir DIR` | This store | etcd |
|---|---|---|
| `--clients 1 --batch 1 --retention 0 --reads 1`: write p50 | 0.61 to 0.71 ms | 1.31 to 1.60 ms |
| The same: read p50 | 0.19 to 0.22 ms | 0.76 to 0.93 ms |
| The same: CPU of all replicas per write and read | 0.64 to 0.76 ms | 4.9 to 6.0 ms |
| `--batch 48 --retention 0 --reads 0 --directories 64 --directory-files 1000`, 10 s | 134,000 to 157,000 files/s | 29,000 to 34,000 files/s |

With 70 to 90 million keys:

| Case | Result |
|---|---|
| `--batch 8 --rate 10000`, 40 s, four runs of version 0.2.0 | Write p50 1.5 to 3.6 ms, p99 7.2 to 42 ms, longest 32 to 147 ms |
| Refilling an emptied replica (4.7 GiB) at 15,000 files/s, one run of version 0.2.0 | 21 s |

Version 0.1.0 with 87 to 101 million keys:

| Case | Result |
|---|---|
| Restart of all replicas | 1.8 to 7.1 s |
| Longest write while the leader is killed or paused, `--rate 2000 --timeout 200ms`, four runs | 0.35 to 0.63 s |
| Backup; restore (on tmpfs, on a busy 32-core VM) | 12 s; 110 s |

### With parallel apply

Unless stated, figures are for three replicas and the generator on one otherwise idle VM: 8 cores of an AMD EPYC, 32 GiB, one
virtual disk on which a synced 4 KiB write takes 0.15 ms. The VM's speed drifts by up to 2x. Ranges
cover all runs. Start the store with `leasefs up --dir DIR --store-only`, and pass the options to `leasefs store bench --dir DIR`.
Only the run with `--cold-files` was measured on a build of 0.4.0.

With 70 to 90 million keys, three runs each unless stated:

| Case | Result |
|---|---|
| `--batch 48 --retention 0 --reads 0 --directories 64 --directory-files 1000`, from empty to 73 million keys, one run | 111,000 files/s; longest write 0.40 s |
| `--batch 8 --rate 20000`, 30 s | Write p50 4.4 to 7.0 ms, p99 76 to 118 ms, longest 239 to 324 ms |
| `--batch 8 --rate 30000`, 10 minutes, one run | Sustained, near the limit of this machine: write p50 30 ms, p99 565 ms, longest 1.4 s |
| Peak memory of a replica in that time | 3.0 GiB |

`--cold-files 40000000 --batch 8 --reads 1 --rate 15000` with `--max-txn-rate 20000` held its rate for 10 minutes: write p50 9.6 ms,
p99 89 ms, longest 305 ms; read p99 13 ms, longest 97 ms. That is one run on a busy 32-core VM, with the state in the page cache.

With idle cores for [parallel apply](store-parallel-apply.md), on an empty store, three runs each:

| Case | Result |
|---|---|
| One replica on 8 cores, `--batch 8 --rate 100000`, 30 s | 53,000 to 68,000 files/s; 42,000 to 47,000 with `--apply-backlog 0` |
| Three replicas on 32 cores, the same for 18 s | 69,000 to 79,000 files/s |
| Three replicas on 32 cores, `--batch 8 --rate 20000`, 14 s | Write p50 2.3 to 2.4 ms, p99 12 to 15 ms, longest 34 to 63 ms |

## Fault runs

See [Testing](../docs/testing.md#faults).

Each fault run used commit 1ee25e7 and the long-run command with `-faults.round 6m`, so it had an hour of faults on 16 mounts. It had a VM
with 8 AMD EPYC cores and 32 GiB to itself, on Linux 7.3, or 6.18 for etcd. A run that passes ends with a clean `fsck` and no leaked space.
The fault counts omit about 590 `slow_commit_replies` in each run.

| Store | Seed | Minutes in all | Faults | Operations | Result |
|---|---|---|---|---|---|
| Bundled | 1 | 73 | 1,615 | 3,732,361 | Passed |
| Bundled, with `LEASEFS_APPLY_BACKLOG=1` to force [parallel apply](store-parallel-apply.md) | 2 | 71 | 1,561 | 3,594,699 | Passed |
| Bundled | 4 | 75 | 1,592 | 3,839,533 | Passed |
| etcd | 8317 | 83 | 1,632 | 3,074,243 | Passed |

Commit 99c8532, which adds one permission fix, passed 24 minutes of faults on the bundled store with seeds 52711 and 90437: 657 and 644 faults,
and 3.1 million operations in all. The later fix for a pause before a truncation's reply has a directed test and the short rounds of CI.

These runs do not bound a call's duration. Beside other faults, a stopped node's lock took up to 46 s to pass on, and 55 s on etcd.

| Commit | Simulation seeds | Checked operations | Result |
|---|---|---|---|
| 628a49d | 1 to 100,000 | 73.9 million | Passed. In 1.2% of the seeds, a history was too costly to decide |

On that commit, `TestSafetyMechanisms` and the simulation each detected the removal of all nine mechanisms.

## A sparse disk file

See [the earlier data measurements](earlier-data-measurements.md). 48 mounts on the 32-core VM, with a new disk file for each run:

| `bench publish` | Disk file | Files/s | Writer p99, ms | Reader p99, ms |
|---|---|---|---|---|
| `--rate 5000 --warmup 2s --duration 60s` | Sparse, 1 TiB | 5,000 | 14-16 | 5 |
| `--rate 5000 --retention 0 --warmup 1s --duration 7s` | Sparse, 32 GiB | 5,000 | 15-19 | 4-6 |
| The same | Preallocated, 6 GiB | 5,000 | 11-15 | 4-6 |
| `--workers 16 --retention 0 --warmup 1s --duration 3s` | Sparse, 32 GiB | 11,400-13,000 | 89-102 | 90-135 |
| The same | Preallocated, 6 GiB | 13,000-15,400 | 81-93 | 58-60 |

With `--retention 0` nothing is deleted, so every write goes to new space.

## Publishing files with 0.3.0

The main job is to publish a small file on one mount and verify it on another. On one 32-core virtual
machine with 48 mounts, leasefs does that for **6,000 files/s with both p99 within 25 ms** and saturates at
**10,500 to 12,400 files/s**, in the runs in which the host took less than one core away. With 2 to 5 cores taken, it held 25 ms
at 2,000 files/s at most and saturated at 6,800 to 9,300; [a second machine](#variations), which lost 5 to 12 cores, saturated at
2,200 to 7,300. The goal of 30,000 is missed; see [the limit](#the-limit).
No run on this page had a wrong answer, and none had an error unless a node was killed or stopped.

### Method

```sh
leasefs up --dir D --nodes 48 --disk-size 6GiB --preallocate --detach
leasefs bench publish --dir D --warmup 5s --retention 3s --duration 5s --rate RATE   # open loop
leasefs bench publish --dir D --warmup 5s --retention 3s --duration 5s --workers 16  # saturation
```

[Benchmarks](../docs/performance.md#workloads) describes the workload. The machines are Firecracker VMs with 32 AMD EPYC cores, Linux 6.18 or 7.3
and one virtio disk with ext4. One machine runs all nodes, three replicas, the disk file and the load generator. Its
host has other tenants. *Steal* is the CPU time that the host withheld, from `/proc/stat`, in cores averaged over a run.
Runs of a few seconds miss the store's compactions, which [a long run](#40-million-files) includes.
Figures are for version 0.3.0 unless they name another. A range is the lowest and highest of three runs, values with
semicolons are in the order of the runs, and latencies are in ms.

### Latency against load

leasefs and MooseFS ran alternately for three rounds.

| Offered files/s | Writer p50 | Writer p99 | Reader p99 | Steal |
|---|---|---|---|---|
| 2,000 | 12.2; 5.2; 8.2 | 32; 12.3; 22.7 | 11.3; 4.4; 8.6 | 4.9; 0.4; 2.7 |
| 4,000 | 18.2; 5.6; 15.0 | 43; 14.5; 40 | 16.6; 5.1; 14.1 | 4.4; 0.3; 3.7 |
| 6,000 | 29.2; 6.2; 26.0 | 93; 15.9; 65 | 44; 6.7; 31 | 3.6; 0.1; 3.3 |
| 7,000 | 23.7; 11.0; 15.3 | 62; 27.1; 40 | 34; 13.4; 20.9 | 3.2; 0.6; 1.1 |
| 8,000 | 31; 15.2; 22.8 | 96; 42; 65 | 50; 22.3; 37 | 2.8; 1.0; 0.5 |
| 10,000 | 208; 46; 33 | 1,122; 391; 102 | 224; 133; 64 | 2.9; 1.7; 0.3 |

### Beside version 0.2.0

The two versions ran alternately five times on another machine, each time on a new cluster. They do not differ by more than their spread.

| Figure | 0.3.0 | 0.2.0 |
|---|---|---|
| Writer p99 at 4,000 files/s | 15.6; 10.8; 9.7; 9.5; 72 | 69; 12.2; 11.1; 10.0; 88 |
| At 6,000 | 35; 16.3; 14.0; 12.7; 37 | 80; 20.2; 15.2; 12.7; 46 |
| At 8,000 | 72; 33; 25.7; 28.4; 369 | 65; 40; 35; 23.6; 99 |
| Saturated files/s | 10,500; 11,200; 11,800; 12,400; 6,800 | 9,400; 10,700; 11,400; 12,100; 9,100 |
| Highest steal of the four | 2.9; 0.2; 0.1; 0.1; 5.2 | 4.5; 0.6; 0.3; 0.0; 0.3 |

### Beside the peers

The peers ran with `--warmup 3s --retention 2s --duration 4s`. MooseFS has one master and one chunk server with
`HDD_FSYNC_BEFORE_CLOSE = 1`.

| System | Rates tried | Highest with both p99 within 25 ms | Saturated files/s |
|---|---|---|---|
| leasefs | [As above](#latency-against-load) | None; 6,000; 2,000 | 9,300; 7,000; 10,600, with 2.1; 4.9; 0.4 of steal |
| MooseFS 3.0, `--fsync` | 1,000, 1,500 and 2,000 | 1,500; 1,500; 1,500 | 1,460; 910; 1,560. Offered 2,000, it completes 1,510; 1,920; 2,040 |
| JuiceFS 1.4.1 on three etcd members, `--workers 4`, from another run on another machine | 100 | None: the writer's p99 is 41-57 | 360-560 |

leasefs saturates at 3.7 to 6.2 times the highest rate of MooseFS, against a goal of 10. Within the latency limit it reaches 4 times MooseFS in
round 2 and 1.3 times in round 3; in round 1 only MooseFS met the limit. MooseFS has the lower median, 3.6 to 4.9 ms for the
writer up to 1,500 files/s. It does less: its metadata is neither synced nor replicated. JuiceFS never syncs data. Neither is coherent.

### A new sparse disk file

The versions ran alternately on a third machine, each time on a new cluster without `--preallocate`. The open loop has
`--warmup 1s --duration 9s`, so that it measures the early writes into holes.

| Version | 5,000 files/s: writer p99 | Reader p99 | Steal | Saturated files/s | Steal |
|---|---|---|---|---|---|
| 0.3.0 | 66; 80; 17.9 | 28.4; 35; 6.2 | 6.5; 6.9; 0.0 | 6,300; 6,700; 11,200 | 7.0; 6.7; 0.0 |
| 0.2.0 | 6,160; 750; 172 | 664; 121; 45 | 14.8; 5.3; 0.0 | 1,300; 5,600; 7,700 | 16.1; 5.3; 0.9 |

### Variations

These ran on a second machine with `--warmup 4s --retention 2s --duration 4s`. Steal varied too much to rank the variations
of 0.3.0, so the last column has three runs of 0.2.0 on another machine.

| Variation | Saturated files/s | Steal | 0.2.0 |
|---|---|---|---|
| None | 2,200; 5,500; 7,300 | 11.8; 8.4; 4.6 | 9,900-11,800 |
| None, version 0.2.0 in rotation | 6,000; 4,500; 8,200 | 6.1; 10.7; 3.4 | |
| `--directories 1` | 1,600; 7,200; 5,000 | 13.4; 0.2; 4.3 | 6,900-8,200 |
| `--directories 4` | 5,900; 5,400; 6,500 | 5.6; 3.2; 5.0 | 8,900-10,000 |
| `--task-share 1`: a directory for each task | 9,500; 7,500; 8,500 | 2.1; 4.9; 4.2 | 10,800-12,200 |
| `--rename-share 0.33` | 9,000; 6,400; 7,100 | 1.1; 6.0; 4.3 | 9,200-11,200 |
| `--listers 8`; the slowest write takes 0.3 to 0.5 s | 6,000; 8,100; 7,900 | 5.9; 4.3; 4.0 | 9,500-11,700 |
| `--store etcd` | Not measured | | 1,600-2,100 |

On etcd at 1,000 files/s, the p99 of 0.2.0 is 39-48 for the writer and 44-57 for the reader.
etcd grants no read leases, and its serial apply loop takes about 0.35 ms for each file.

### One thread

A thread that extracts an archive waits for two commits and one synchronous write for each file. The floor is one of each.
These are medians from the second machine, with two mounts and at most 0.1 cores of steal.

| Operation | Command | Latency |
|---|---|---|
| Extract a file | `bench untar --files 1000` | 3.34; 2.40; 2.16 |
| Commit | `store bench --clients 1 --batch 1 --retention 0 --reads 0` | 0.76; 0.83; 0.69 |
| Synchronous write | `fio --rw=randwrite --bs=4k --direct=1 --sync=dsync --overwrite=1` | 0.14; 0.16; 0.15 |

A file takes 3.7, 2.4 and 2.6 times the floor.

### Faults under load

The second machine ran these at 6,000 files/s with `--warmup 4s --retention 2s --duration 5s`. The first run of each
reached only 4,500 to 4,900 files/s. The figures of 0.2.0 are from another machine.

| Fault | Slowest write | Writer p99 over the run | Steal | 0.2.0: slowest write |
|---|---|---|---|---|
| The store's leader is killed | 2,621; 885; 799 | 1,876; 512; 469 | 9.1; 3.9; 4.3 | 530-680 |
| The store's leader is stopped for 3 s | 3,293; 1,335; 1,442 | 2,474; 803; 938 | 9.1; 3.6; 4.6 | 820-910 |

One of the 48 nodes failed at 5,000 files/s with `--duration 12s --per-mount`.

| Fault | Median of the other mounts' writer p99 | Steal | 0.2.0 |
|---|---|---|---|
| None | 150; 76; 47 | 8.5; 4.9; 5.1 | 54, with 3 cores of steal; 12.5; 11.7 |
| Killed | 118; 55; 55 | 8.5; 4.5; 5.6 | 18.4; 13.6; 18.9 |
| Stopped for 10 s | 135; 76; 56 | 8.7; 5.3; 5.2 | 15.2; 11.4; 11.2 |

### 40 million files

A new sparse volume of 16 TiB held 40 million files from `bench populate --files 40000000 --data-interval 100`, and its store ran with
`--max-txn-rate 20000`. One file in 100 has 1 KiB of data, and the rest are empty. Each version ran once, on its own machine:
5,000 files/s with `--warmup 10s --retention 10s --duration 300s`, then saturation for 10 s. The
[runbook](measurements-0.4.md#fsck) has the times of `fsck` and `status`.

| Figure | 0.3.0, with 1 to 2 cores of steal | 0.2.0 |
|---|---|---|
| Writer p50 / p99 | 11.6 / 52 | 6.4 / 1,286 |
| Reader p50 / p99 | 2.3 / 17.0 | 2.0 / 90 |
| Slowest write | 469 | |
| Seconds with a writer p99 above 25 ms | 170 | 55 |
| Store transactions / reads for each file | 1.8 / 4.3, in another run with 8 cores of steal | 3.0 / 4.1 |
| Watch events for each file | Under 0.001, in that run | Under 0.001 |
| Saturated files/s | 7,800 | 10,100, with 1.6 transactions each |
| Peak memory of a node / a replica | 176 MiB / 1.4 GiB | 210 MiB / 1.5 GiB |
| Size of a replica's directory | 2.0 GiB | 2.2 GB |

Neither run holds a p99 of 25 ms. The run with 8 cores of steal had a writer p99 of 4,719. In the one above, a second's p99 follows its steal:

| Steal | Seconds | Their median writer p99 | Highest |
|---|---|---|---|
| Under 0.3 | 16 | 15.9 | 19.3 |
| 0.3 to 1 | 94 | 19.5 | 60 |
| 1 to 3 | 119 | 30 | 63 |
| Over 3 | 71 | 46 | 250 |

### The limit

A file costs [about 26 events](../docs/architecture.md#publishing-and-reading-a-small-file): 17 FUSE requests, 4 store reads, up to
3 commits and 2 disk requests. Each wakes a thread on another core, with cold caches. On these VMs a round trip between two
idle cores takes 84 µs, against 8 µs on one core.

| Resource | Cost at saturation | Limit in files/s |
|---|---|---|
| CPU | 2.3 ms for each file in version 0.2.0: nodes 1.3, replicas 0.55, generator 0.45 | About 14,000 |
| The one disk queue | A synchronous write and a read of 30 KiB on average, beside three Raft logs | About 14,000 with fio |
| FUSE alone | go-fuse's loopback example, mounted 48 times over tmpfs with kernel caching, no store and no disk | 28,200 to 30,800, with a p99 near 100 ms |

leasefs saturates within 1.4 times of the first two. With few directories the kernel's lock of each is the limit, because
an unlink or rename holds it for one commit. Machines of their own remove the nodes' and the generator's share of the CPU.

## Fault runs of 0.4.0

These runs of 0.4.0 found no violation. Those with flags ran on a shared 32-core machine.

| Run | Commit | Faults | Operations |
|---|---|---|---|
| The long-run command with `-faults.duration 8m -faults.round 160s -faults.min-count 100 -faults.seed 852077` | 39656ed | 210 | 574,995 |
| `-faults.duration 6m -faults.round 2m -faults.mounts 5 -faults.min-count 30 -faults.seed 611953`, on each store and with hidden callers | 01fbe5a | 299 | 274,408 |
| The [recorder](../test/history/cmd/history/doc.go) for 262 s on 48 one-core machines, with 3 replicas and a disk server: power losses, 30 s pauses, one-way partitions, clock jumps, and old and empty replica disks | dbbdb6c | 16 | 582,959 |

At 39656ed, the simulation passed `-first-seed 9200001 -seeds 3000`, with 3.1 million operations. The journal has [further runs](promise-check-0.4.md),
also with quotas, snapshots and upgrades.

A run that passes ends with a clean `fsck` and no leaked space. It does not bound a call's duration during faults: beside others, a stopped
node's lock can take about a minute to pass on. The journal has the [runs of earlier versions](earlier-measurements.md#fault-runs).

## Soak before 0.5.0

Commit 4a4dbb3, which precedes the last fixes of 0.5.0, passed the 62-minute soak on a busy machine, with 92 faults and a clean `fsck`. From the first fifth of the run to the last, the median memory went from
129 to 135 MiB on a node and from 460 to 477 MiB on a replica. The [journal](soak.md) has the latencies and a longer run.
