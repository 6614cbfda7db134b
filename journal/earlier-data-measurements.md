Status: superseded by [Performance](../docs/performance.md); kept as a record of measurements.

# Data measurements before 0.4.0

Figures are from a VM with 8 AMD EPYC cores, 32 GiB of memory, Linux 7.3 and one virtio disk with ext4, unless stated
otherwise. It ran the nodes, three replicas of the bundled store, the disk file and the load generator. Its host is shared,
and speeds drift by up to 1.5x within minutes, so references ran alternately with leasefs. A range is the lowest and highest
of three runs. [performance.md](../docs/performance.md#workloads) describes the workloads. Only [Many waiters](#many-waiters) was measured on 0.4.0; the
other figures predate its event loop and lock queues.

MooseFS 3.0 has one master, whose changelog is neither synced nor replicated. It keeps its default kernel caches, which
give stale answers: `leasefs bench metadata` finds a directory under its old name after a rename. JuiceFS 1.4.1 has
three etcd members and file storage, which never syncs data.

## Hot files

`leasefs up --dir D --nodes 48 --disk-size 12GiB --preallocate`, then `leasefs bench WORKLOAD --dir D --duration 3s`, on a VM
with 32 such cores. Buffered appends ran for 1.5 s. The peers ran once each, with `--fsync`, on a busier VM.

| Workload | Operations/s | p99 ms | Store commits/s | Store reads/s | MooseFS | JuiceFS |
|---|---|---|---|---|---|---|
| `append --tailers 4` (fsync) | 12,100-12,800 | 34-36 | 9,900 | 2,600 | Stale tails | Loses records |
| The same with `--rate 10000` | 10,000 | 28-48 | 9,500 | 3,100 | | |
| `append --tailers 4 --sync close` | 12,100-16,200 | 24-34 | 9,800 | 28,000 | | |
| `append --rotate truncate --rotate-interval 500ms` | 9,300-13,100 | 114-158 | 9,900 | 2,800 | | |
| The same with `--rotate rename` | 9,400-13,600 | 75-80 | 10,100 | 3,300 | | |
| `append --sync none` | 344,000-370,000 | 9-12 | 830 | 1,600 | | |
| The same with `--workers 1` | 560,000-579,000 | 0.4 | | | | |
| `overwrite` | 270-290 | 183-194 | | | 791/s | Wrong data |
| `flock` | 178-220 | 893-1,171 | | | 264/s | 26/s |
| `rewrite`: the writer | 49-59 | 16-33 | 440 | | | |
| `rewrite`: the 47 readers | 15,700-20,000 | 7-8 | | 68,000 | | |

- The store columns are the nodes' counters divided by the time of the load. For buffered appends they are from runs at 285,000 records/s.
- In `overwrite` and `flock` the latency is 48 hand-overs of the lock, each of several commits. The queue is fair: the mounts'
  counts differ by at most one. The median of `flock` is 216 to 252 ms; its first round is slower.
- Each `O_APPEND` write makes the node read the caller's system call, to keep a split append whole.
- The kernel admits one fsync per file and mount at a time, and blocks the file's writes meanwhile. So a mount
  appends about one synced record per commit.
- A tailer's poll reads until it finds no new data. Its p99 is 0.3 to 0.5 s at 10,000 records/s, and 1 to 4 s at saturation.
- Readers of a file that keeps changing hold no lock.
- A finished log of 110 to 120 MB takes 1.00 times its size on the disk. `dd bs=1M` on another mount reads it at 85 to 114% of
  the speed of a copy of it.

At ten times the usual size, with 12 mounts on the 8-core VM, one run each:

| Operations/s | 100-byte records, 4 KiB otherwise | 1,000-byte records, 40 KiB otherwise |
|---|---|---|
| `append` | 4,000 | 3,500 |
| `append --sync none` | 120,000 | 93,000 |
| `overwrite` | 154 | 172 |
| `rewrite`: the writer; the readers | 50; 4,600 | 52; 4,300 |

### Many waiters

Each workload ran for 3 s on three of those mounts (`lock-waiters --hold 1s` on two), beside `bench publish --rate 1000` on the same three.

| Workload | Result | Publishing p99 in ms: writer; reader |
|---|---|---|
| None | | 9-22; 4-13 |
| `lock-waiters` | 3,000 grants in 1.3-1.8 s. The median create takes 3.1-3.6 ms during the wait, and 3.2-3.4 before | 24-41; 17-22 |
| `lock-signals` | 19-20 grants/s for the signaled thread, 20-21 for each other | 12-15; 6 |
| `recreate` | 420-450 opens/s; the slowest call takes 1.6-1.9 s | 13-16; 9-11 |
| `renames` | 1,090-1,180 calls/s; the slowest takes 0.6-0.8 s | 11-14; 8-9 |

### Publishing beside other work

`bench publish` ran on the same 48 mounts beside each workload. Start each generator with `setsid`: two from one shell share the
scheduler weight of a single node. A cell has the writer's p99, then the reader's, in ms. The cells come from
several such VMs, with three to nine runs each, and include runs in which the host took up to 4 cores away. One VM, which lost up to 15, is left out.

| Other workload | 2,000 files/s | 4,000 files/s | The other workload's p99 at those rates |
|---|---|---|---|
| None | 8-13; 3-8 | 11-24; 4-11 | |
| `append --rate 10000` | 14-31; 7-16 | 27-97; 15-56 | 29-852; overloaded |
| `append --sync none --workers 1 --rate 200000` | 12-25; 6-11 | 27-37; 14-18 | 12-62; 132-243 |
| `overwrite` | 13-16; 6 | 15-27; 6-11 | 315-375; 410-909 |
| `flock` | 12-13; 5 | 14-31; 6-13 | 420-520; 639-1,204 |
| `rewrite` | 16-31; 10-17 | 34-75; 22-43 | 29-90; 58-137 |
| `cold-read --size 3GiB --passes 4 --read-rate 2GB` | | 31-116; 7-35 | 10-16, at 2,000 MB/s |
| `fio` reading the disk file itself at 2 GB/s | | 34-108; 7-28 | |

Appends compete with publishing only for the machine: on a separate volume they raise its p99 as much. `rewrite` on a separate
volume gives 15-18 at 2,000 files/s.

Cold reads compete for the one disk, which here holds the replicas' logs too. Beside 2,000 MB/s of them, publishing saturates at
4,400-8,300 files/s. That is the disk's limit: beside the same reads, `fio --rw=randrw --bs=32k --direct=1 --sync=dsync` with 192
requests in flight makes 5,800-9,000 pairs of a write and a read each second.

## Data

One stream on the 32-core VM: `leasefs up --dir D --nodes 2 --disk-size 3GiB --preallocate`, with 8 Go processors for each process. The raw disk is
`leasefs bench disk DIRECTORY --workers 1` with the same call size. A share is the ratio of the medians.

| MB/s | Write | Raw disk | Share | Read | Raw disk | Share |
|---|---|---|---|---|---|---|
| `stream --size 1GiB`, six runs | 1,560-1,710 | 1,820-1,970 | 83% | 2,090-2,350 | 2,290-2,320 | 95% |
| The same with `fs.fuse.max_pages_limit=257` | 1,740-2,010 | | 94% | 2,050-2,470 | | 96% |
| `stream --size 256MiB --call-size 64KiB` | 660-760 | 550-580 | 130% | 860-950 | 570-740 | 149% |

One thread is bound by FUSE and not by the disk, so the first share depends on the VM: it is 80%, 74% and 63% on three others, whose
disks write 1,720, 2,110 and 2,640 MB/s. The benchmark's
write buffers are not aligned to pages, so with the kernel's default limit of 256 pages each 1 MiB call is two requests.

With 48 mounts, `cold-read --size 4GiB` reads 4,160-4,250 MB/s and writes 2,850-3,340 MB/s. `bench disk` with its 16 threads
reads 2,230-2,940 MB/s and writes 2,280-3,060 MB/s.

`bench random --size 19GiB` on a sparse volume of 22 GiB on the 8-core VM, one run with 16 threads:

| 4 KiB calls | Per second | p99 ms | Raw disk, per second |
|---|---|---|---|
| Reads | 10,800 | 3.5 | 48,000 |
| Overwrites with fsync | 230 | 146 | 18,100 |
| Reads afterwards | 11,400 | 3.2 | 47,100 |

A random read fetches a 64 KiB chunk, so it is bound by the disk's bandwidth. An overwrite reads and rewrites one, and the
kernel admits one fsync per file at a time. With `O_DIRECT` and `O_DSYNC`, threads share commits. The extent map has one key
for each 4 MiB, whatever the order of the writes.

### fio, fs_mark, dbench and SQLite

Three mounts with 8 Go processors each. fio has `--size=512M`, stops after 3 s except in the first row and with `--io_size`, and reads on
another mount than the writer's. JuiceFS ran once. Its storage and MooseFS's go through the host's page cache.

| Load | leasefs | MooseFS | JuiceFS | ext4 |
|---|---|---|---|---|
| `fio --rw=write --bs=1M --end_fsync=1`, MB/s | 740-1,210 | 170-210 | 210 | 210-340 |
| `--rw=read --bs=1M`, MB/s | 970-1,310 | 150-170 | 170 | 760-1,010 |
| `--rw=write --bs=4k --size=64M --end_fsync=1`, calls/s | 12,800-17,600 | 3,100-4,300 | 7,000 | 88,000-109,000 |
| `--rw=randread --bs=4k` | 2,500-3,700 | 1,100-1,400 | 1,800 | 9,000-11,200 |
| The same with `--direct=1 --numjobs=16` | 14,000-17,300 | 8,600-10,200 | 34,000 | 41,000-44,000 |
| The same with `--direct=1 --ioengine=libaio --iodepth=32` | 2,100-2,300 | 7,000-9,100 | 3,000 | 77,000-92,000 |
| `--rw=randwrite --bs=4k --io_size=32M --end_fsync=1` | 4,300-5,100 | 3,000-3,200 | 94 | 40,000-58,000 |
| `--rw=randwrite --bs=4k --fsync=1` | 190-270 | 500-720 | 64 | 4,000-4,900 |
| `--rw=randwrite --bs=4k --direct=1 --sync=dsync --numjobs=16` | 1,600-1,800 | 480-640 | 70 | 19,000-21,000 |
| `fs_mark -n 100 -s 4096 -t 16`, files/s | 1,000-1,190 | 680-1,080 | 110 | 3,300-4,300 |
| `dbench -t 4 8`, MB/s | 69-71 | 71-75 | 33 | 1,190-1,430 |
| SQLite, 120 transactions with a rollback journal, s | 2.4-3.5 | 2.9-3.4 | 20 | 0.25-0.35 |
| The same from three mounts | 3.4-4.6 | 2.7-3.6 | | 0.62-0.63 |
| SQLite, 120 transactions in WAL mode, s | 0.76-0.84 | 1.1-1.8 | 7.3 | 0.11-0.20 |
| The same from three mounts | 2.3-3.5 | Corrupt database (one run) | | 0.14-0.19 |

With libaio the kernel sends one request at a time, so use threads. The SQLite transactions are those of `TestSQLiteWriters`.
One makes six commits with a rollback journal, and one in WAL mode.

### Rereads

Files bypass the kernel's page cache. `sendfile` and `splice` return cached pages without any check, so on a stopped node
they would return old data after another node's close. Every read is therefore a FUSE request, and every new mapping loads
its pages again. `bench reread` on one mount, and on a local directory:

| Access | leasefs | Local page cache | Share |
|---|---|---|---|
| 4 KiB reads/s | 16,300-18,500 | 253,000-369,000 | 4-7% |
| 1 MiB reads, GB/s | 1.0-1.1 | 2.2-4.1 | 25-50% |
| A new mapping of the whole file, GB/s | 0.5-0.6 | 3.1-4.3 | 13-17% |

A program that looks up small pieces of a reference file should map it once and keep the mapping.

## Trees

Seconds for one process on a tree of 2,407 files in 239 directories: a git repository of Go's `net`, `crypto` and `go`
sources, and nine packages of Python's standard library. Each command runs on the next of three mounts, at least 3 s after the
one before. Figures are the median and range of three runs in rotation, on a disturbed host.

| Command | leasefs | MooseFS | JuiceFS | ext4 |
|---|---|---|---|---|
| `tar -x` as root | 11.3 (9.4-12.8) | 11.6 (9.8-12.5) | 70 (68-80) | 0.18 |
| `rsync -a` | 29 (25-34) | 23 (21-28) | 104 (90-107) | 0.38 |
| `tar -d` | 2.7 (2.3-14.1) | 6.7 (6.1-17.0) | 22 (21-65) | 0.07 |
| `find` | 0.33 (0.23-0.42) | 0.32 (0.26-0.42) | 2.2 (1.8-2.8) | 0.03 |
| `du -s` | 0.50 (0.50-0.68) | 0.85 (0.63-0.86) | 2.4 (2.2-3.1) | 0.02 |
| `ls -lR` | 1.7 (1.3-3.2) | 2.3 (1.8-6.1) | 2.0 (1.7-3.4) | 0.05 |
| The first `git status`, which reads every file | 5.2 (2.6-10.7) | 5.8 (5.7-12.6) | 30 (24-42) | 0.18 |
| `git status` | 0.53 (0.50-1.26) | 0.83 (0.62-1.35) | 4.6 (4.3-6.2) | 0.03 |
| Python imports of asyncio and six other packages | 0.44 (0.42-0.82) | 0.47 (0.47-0.65) | 1.1 (1.0-1.3) | 0.19 |
| `chmod -R` | 3.9 (3.8-8.8) | 2.1 (2.0-2.6) | 17 (14-21) | 0.04 |
| `mv` of a directory | 0.03 (0.02-0.04) | 0.07 (0.01-0.08) | 0.08 (0.02-0.09) | 0.01 |
| `rm -rf` | 6.2 (5.2-6.5) | 3.2 (2.0-4.0) | 34 (33-38) | 0.19 |
| Peak RSS of a mount, MiB | 102 | 55 | 94 | |

In a scan of a quiet directory, each `stat` is one FUSE request and no
store read, and `ls -l` makes five requests for a file. One process is bound by those latencies. Processes in different
directories run in parallel.

Seconds on a million empty files in 1,000 directories, as from `leasefs bench populate --files 1000000`. Each system ran
once, at a different time.

| Command | leasefs | MooseFS | JuiceFS | ext4 |
|---|---|---|---|---|
| `find` | 3.9 | 4.4 | 57 | 0.7 |
| `du -s` | 89 | 123 | Over 300 | 2.3 |
| `ls -lR` | 296 | Over 600 | 66 | 9.2 |
| Peak RSS of a mount, MiB | 288 | 146 | 53 | |

Changes to such a tree, on leasefs with three mounts, one run:

| Command | Files | Seconds |
|---|---|---|
| `mv` of the top directory | 1,000,000 | 0.02 |
| `chmod -R` | 100,000 | 117 |
| The same in 16 processes | 1,000,000 | 264 |
| `rm -rf` | 100,000 | 198 |
| The same in 16 processes | 900,000 | 121 |

### Single programs

A program that makes one call at a time waits for a synced commit on a majority of replicas at each change, and for the
disk at each close. `rsync -a` makes five commits for each file, and `tar -x` two; ext4 syncs nothing for either.
The tree is Go's `src/net`, with 415 files. Each step runs on another mount than the step before.

| Step | ext4, s | leasefs, s | Ratio of medians |
|---|---|---|---|
| `rm -r` | 0.022-0.029 | 1.36-1.41 | 49 |
| `diff -r` | 0.014-0.018 | 0.78-0.81 | 49 |
| `tar -x` | 0.035-0.040 | 1.5-1.8 | 40 |
| `tar -d` | 0.009-0.014 | 0.47-0.52 | 40 |
| `rsync -a` | 0.09-0.11 | 3.1-3.8 | 37 |
| `git gc` | 0.052-0.067 | 0.65-0.90 | 16 |
| `git status` | 0.030-0.039 | 0.30-0.43 | 10 |
| `git commit` | 0.083-0.098 | 0.64-0.75 | 6.7 |
| `git clone` | 0.34-0.44 | 2.1-2.4 | 5.9 |
| `git fsck` | 0.092-0.097 | 0.35-0.39 | 4.0 |
| `go build` with an empty cache | 5.3-5.7 | 8.1-9.7 | 1.7 |
| [Variant calling](../examples/variant-calling) | 5.1-6.1 | 7.2-8.4 | 1.3 |

These are three alternating runs with 3 nodes and 3 replicas on one otherwise idle 8-core AMD EPYC VM with one virtual
disk. Variant calling ran on 11 shared cores of a 32-core one.

```sh
LEASEFS_TEST_MOUNTS=DIR/mnt/0,DIR/mnt/1,DIR/mnt/2 go test ./test/applications -v -parallel 1
```

### Large directories

With 10 million names in one directory,
a node with `--memory-limit 128MiB` peaked at 90 MiB.

| Operation | Time |
|---|---|
| Full listing, by `getdents` calls of 1,000 bytes | 97 s |
| `seekdir` to the middle | 3 ms |
| One rename | 5 ms |
| `rmdir`, which fails with ENOTEMPTY | 5 ms |
| `fsck` | 18 s |

This is one run with one replica, on the 8-core VM while fsstress ran on it.

```sh
go test ./test/posix -v -timeout 0 -run LargeDirectory -args -directory-entries 10000000
```

## Memory

Peak RSS of a node with the default limit of 512 MiB:

| Load | MiB |
|---|---|
| Random reads and overwrites in a file of 19 GiB | 390 |
| The fio, fs_mark, dbench and SQLite loads above | 430 |
| The hot file loads and cold reads on 48 mounts, two nodes sampled | 430 |
| 1,000 threads that each write a file in calls of 1 MiB, and then read another | 445 |
| `chmod -R`, `find -perm` and `rm -rf` of a million files, in 16 processes each | 395 |
| `reread --size 1GiB` after those | 429 |
| `du` of a million files in 16 processes, beside 32 reading and 32 writing streams | 463-481 |

## A nearly full volume

A 10 GiB volume with three mounts was filled to 95% with 65,500 log-normal files, by 24 threads. A random quarter was removed,
the volume was filled to 99%, and files were removed until it was 95% full again. `fsck` was clean afterwards.

| Measurement | New volume | Aged volume |
|---|---|---|
| Creates/s while filling, one run | 1,650 | 1,460, from 71% to 99% |
| `bench stream --size 240MiB`, MB/s written | 690-720 | 830-960 |
| The same, read | 710-850 | 820-1,030 |
| The same, disk writes | 260-290 | 1,180-1,210 |
| `bench publish --rate 300 --retention 500ms --max-size 256KiB`, writer's p99 in ms, two runs | 13-14 | 11-18 |

On a 1 GiB volume aged in the same way, 0.3-1.3 MiB was left when three writers had all got `ENOSPC`.
