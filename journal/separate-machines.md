Status: current, but its figures are superseded by [Performance](../docs/performance.md).

# Separate machines and long runs

The fault suite runs on one host, with the file fence, one clock and proxies. The question was what changes with real
partitions, a networked disk and the agent fence, and where throughput stops. Current figures are in
[Scaling](measurements-0.4.md#scaling).

## The promises, listed again

Taken from the design and from `docs/consistency.md`:

| Promise | Evidence on separate machines |
|---|---|
| P1: closed data survives | The audit after a power loss of the disk server, all replicas and all nodes under load |
| P2, P3: fresh reads, linearizable names | The history check, with a reference clock |
| P4: no late write | Nodes cut off from the store kept their NBD connection; no wrong data or checksum error. No disk trace |
| P5: nothing without a quorum | Completions stop for 7.9 s in a 10 s power loss of the store, and for 8.4 s in a 10 s split |
| A minority's failure causes no error | A paused leader, then a power loss of all replicas and a split: no EIO in that whole round, and no node rejoined |
| A fenced node rejoins on the same mount | Each paused or cut-off node joined exactly once more |
| An empty replica catches up first | It installed a snapshot 0.5 s after its start; the history shows no stale answer |
| Wall clocks may jump | ±1 hour on nodes and replicas: no node lost its lease |
| Work that needs no lock of a dead node does not wait | Not at first: reads on other nodes took up to 4 s, see below |

## Rounds on 48 nodes

| Commit | Faults | Operations | Result |
|---|---|---|---|
| 6b50fcf | None | 14,826 | Passed |
| 6b50fcf | Nodes, their links, a slow disk | 179,779 | 2 ESTALE on descriptors of replaced files after a fence. That is the documented case, which the checker accepts since 1f9418d |
| 6b50fcf | Replicas, two replaced machines | 165,594 | Passed |
| 6387741 | Both kinds, then a power loss of everything | 136,836 | Passed |
| 6387741 | Packet loss, a stopped mount, nodes cut off from the disk, two replaced machines | 121,166 | Passed |
| a2a2520 | Nodes, links, replicas, slow disks, then a power loss of everything | 185,415 | Passed |
| 0c20102 | The same, and clock jumps | 186,963 | Passed |
| 0c20102 | Packet loss, two replaced machines | 166,917 | Passed |
| 819dd2e | Nodes, links, the leader, slow disks, then a power loss of everything; from here on checked against recorded faults | 307,565 | Passed |
| 167408a | Every kind but replaced machines | 654,587 | Passed |
| b37f07a | Two replaced machines | 548,189 | Not decidable: a third VM was lost with its record, and the checker reports 235 violations without that node's calls |
| b37f07a | The same again | 389,100 | Passed |
| b37f07a | Nodes, links, slow disks, power losses | 276,093 | Passed. The first check reported a read 3.1 s into an outage, because its list had the planned times of the faults; the logged times were 2.4 s later |
| 628a49d | Every kind but replaced machines; with the `owned` workload and `..` | 858,251 | Passed |
| 628a49d | Two replaced machines | 458,165 | Passed |

The fifth round did not start at first: `history prepare` got EIO two minutes after the power loss. All 48 nodes had
restarted together. Each fenced its predecessor and joined, and those that joined first also began to fence the
predecessors of the others. The disk server's log has `on` for one node, then `off` 80 and 128 ms later. That node stayed
a live member until its first write failed. No data was lost, since the close failed. Fixed in bd76f73: in two later
restarts of everything, the first write succeeded on 48 of 48 and 47 of 47 nodes.

## The first attempts at the long run

| Commit, seed | Stopped | Cause |
|---|---|---|
| 6b50fcf, 1 | Round 3 | A real violation of P3, below. Fixed in 87dd8f5 |
| d6d789f, 1 | Round 2 | The check of 837 operations timed out. After long stalls about 25 calls overlap on six names. 936fb00 puts fewer nodes on each group of names |
| b8e1e1e, 2 | Round 1 | A 2.9 MB write on a full volume returned a short count, as POSIX allows. The recorder now writes the remainder to get the errno |
| e1eaf29, 1 | Round 11, after 519 faults | A rename returned success and had no effect, below |
| e1eaf29, 2 | Round 1 | The same, with RENAME_EXCHANGE. Both fixed in c816baf |
| e1eaf29, 3 | Round 4 | The check of 306 `registers` operations timed out. Open |
| cc5c8c0, 2 | Round 5 | A stale directory name, below. Fixed in 36c40a5; see [kernel-caches.md](kernel-caches.md) |
| c816baf, 1 to 6, three rounds each | Seeds 4 and 5, in round 1 | The stale directory name, and the `registers` timeout. Seeds 1, 3 and 6 passed; seed 2 was stopped after two clean rounds |

The last two rows ran those changes before they were rebased.

In the first run the checker printed a `link` that returned EEXIST, which was correct. It was only where the longest partial order
ended. The wrong answer was 1 s earlier: a `link` by descriptor returned ENOENT for a file that had a name throughout.
An `unlink` on the same node had looked that file up, another node exchanged the name, and the daemon removed the
other file. The kernel then cleared the link count of the inode that it had looked up, and failed the waiting `link`
without a request. The sign was that both calls returned in the same millisecond, after 17 s.

The renames without effect were the known case of a source and a target that resolve to one inode, for which the daemon
remembers each thread's last lookup. Both files had two links, so the first guess was the path for hard links; it was
wrong. When the target's dentry is stale, the kernel looks it up twice. The first reply, ENOENT or another inode, erased
the memory of the source, and the other node's rename fell before the second. A directed test reproduces that on the old
code, and the source is now kept across lookups of one name.

Both stale directory names have one pattern. A node's rename of `P/x` waits about 1 s for recalls. Meanwhile another node
moves `P` or its ancestor, so `P` gets a new node id, and a second thread caches `x` under that id. The rename then commits,
and the kernel moves only the dentry under the old id. This cause is inferred from the histories and has no directed test yet.
The likely fix is to invalidate the entry under the parent's other ids before the rename's reply.

## The second attempt

The register check no longer searches, and the exemptions are narrower; see [history-checker.md](history-checker.md).

| Commit, seed | Result |
|---|---|
| efca76c, 3 | The hour passed |
| efca76c, 2 | Round 14: ENOSPC 36 s after the file that filled the volume was removed. Faults on five nodes and 8 s without a quorum held the horizon back throughout, and the wait for frees is a fixed 15 s. Open |
| efca76c, 1 | Round 51: ENOENT from a create in a directory that had a name. A rename had looked it up as its target, another node moved it, and the kernel marked it dead after the rename. 87dd8f5 covers this race only for files, which the review of that commit missed. A directed race reproduces it on 0c20102 at try 34. Fixed in 37d80c3 |
| 2a813e7, 12; 2289da3, 4; 37271ef, 13 | Within six rounds each: EIO from a rename 15 s after its node's fault, with nothing in the log. 7fc709a saved a stalled rename's error for the kernel's retry, which never came, and gave it to the thread's next rename. Fixed in a7d2fb6, on which seeds 4 and 12 passed 18 minutes each |

The time between rounds is mostly the end of the last faults, up to 45 s, and not the checks. Longer rounds cut it
without changing a fault or a check.

## The third attempt

The workloads now read during a node's own changes and resolve `..`; see [history-checker.md](history-checker.md). Six shorter runs of the
same code or nearly, with 2.2 million operations, had passed. Then two of the long runs failed within 21 minutes:

| Commit, seed | Result |
|---|---|
| 5ea7302, 4 | Round 1: ESTALE from `..` on a healthy node, after 15.5 s. Another rename of that node waited 29 s for stopped nodes with the mount's rename mutex held, so all 20 attempts to move the dentry failed. Fixed in 070a5ed |
| 5ea7302, 1 | Round 3: a directory's old ACL, 22 ms after another node had read the new one. A local read had refilled the kernel's cache while the change waited for a recall. Fixed in 628a49d |
| 5ea7302, 1 | The same round: `fstat` returned the size from before the node's own `ftruncate`, 0.1 s after another node had seen the new one. The node's code gave no reason, and a log line showed that its reply had the new size: Linux 7.3 reports its own copy during a truncation. 19fdb53 has this too. Fixed in 628a49d |
| 5ea7302, 2 and 3 | Stopped for those fixes, after three clean rounds and one |

Each has a directed test that fails on 5ea7302. An exemption in the checker was written for the third, and dropped for the fix.

## Finding the throughput limit

The first guess was the NBD server's bandwidth, since the plateau was at 120 MB/s each way. Files of 2 KiB gave
3,837 files/s at 48 nodes and 4,231 at 128, against 3,678 and 4,222 with 30 KiB, so it was not bytes. No process was
near its VM's cores either. The leader's segment rate barely moved with the load (65,000/s in at 1,000 files/s,
72,000 at 2,000, 71,000 at 3,700), and a plain echo server reached 54,000 requests/s on the same kind of VM. The leader is
near the tunnel's packet limit from 1,000 files/s on; beyond that, only larger batches add throughput, and latency pays for them.

| Commit, leader | 3 nodes | 12 | 48 | 128 |
|---|---|---|---|---|
| d6d789f, VM A | 540 | 1,898 | 3,678; 4,025 with 48 members only | 4,222; 4,130 |
| b8e1e1e, VM B | 417; 446 | 1,160 | 2,082 | 2,427 |
| b8e1e1e, VM A | 535 | 1,835 | 3,309 | 3,541 |
| 024b560, another set of VMs | 515; 270 | 1,973; 1,296 | 3,282; 2,420 | 3,221; 3,679 |

The second row looked like a regression of 43%. Moving the leader back to VM A recovered most of it. The remaining
10 to 16% at the plateau is unexplained: these are single runs, not alternated. All but one run had 128 nodes mounted,
whose idle traffic is about 1,250 requests/s. The open-loop and failure runs used d6d789f.

Read leases cut the requests for each file from 6 to 4.5 and the median read from 23 to 14 ms on 3 nodes, but did not
move the plateau. The builds were not alternated on the same VMs, and two runs of one build differ by up to a factor of
1.9, so a change of 25% either way would not show. In the failure run, latency fell to about a quarter once a third VM led.

Without `--keep`, the first peer did not return from a 48-node run within the minute that the next run waits,
probably because it removes the remaining files alone.

## The limit, attacked again

"The leader's packet rate" was half of the answer. If it were all, more workers would fill the batches and raise the rate. They
only raised the p99, from 0.4 s to 2 to 9 s, while the median stayed near 0.2 s: the workers were queued on one directory. It gets 16% of
the files, and the kernel holds its lock for a lookup and two commits, about 57 ms at that load. That allows about 100 files/s on a mount.

Single runs on 48 nodes, commit 8d0df75, 16 workers unless stated. A setup was restarted between rows, so its leader changed. The
time that the host took from the leader's VM explains more of the spread than most changes do:

| Change | Files/s (stolen cores) | With `--skew 0` and 128 or 256 workers |
|---|---|---|
| None: one disk server on tmpfs | 3,143 (0.4); 64 workers: 4,434 (0.2) | |
| Files of 2 KiB, 64 workers | 3,391 (0.3) | |
| 8 disk servers, which cut a disk write from 23 to 4 ms | 2,181 (1.3), 1,668 (2.4); 64 workers: 2,431 (1.0); 256: 4,034 (1.9) | 8,585 (2.2); with `--task-share 1` instead: 11,699 (1.1) |
| Those, and 3 replicas | 64 workers: 2,556 (2.0) | 9,710 (1.7) |
| Those disks, and idle-priority busy loops that keep the replicas' CPUs awake | 2,923 (0.8) | 11,130 (0.8) |
| Those disks, and 4 relays that merge connections and send every 0.3 ms | 4,771 (0.0); 64 workers: 3,143 (1.0) | 15,574 (0.1) |
| The relays, 3 replicas, and their logs on tmpfs | 3,935 (1.1) | 14,205 (1.4) |

The MTU and the size of a VM were already at their maximum. Reads served by followers were not tried. With 128 nodes and 8 relays on
167408a, the default skew reached 5,637 files/s.

One more run of that series counted 160 million wrong answers: it overran its time, and the script unmounted the volume under it.
Two runs of the final series started 6 to 10 s late and were killed by the script's timeout.

## Hundreds of mounts on 8 cores

With 500 mounts some reads took 30 s, the whole run, which looked like a livelock in the node. The generator's threads that made no progress
were waiting in `mmap` and `mprotect` instead. Each node has a scheduler autogroup, so the generator has the weight of one node in 500.
Without autogroups the slowest read fell to 8 to 10 s, and the rate from 420 to 100 files/s.

The first such run on 167408a never ended. Starved nodes lost their leases, the janitor was too slow to record their fences, and so
every other node repeated them: 32,623 fences for 1,704 rejoins in 8 minutes, with 88,000 failed connections and 30 Raft terms. It looked
like a regression. Alternating runs on that VM lost leases in one of three clusters on both ed3faee and 167408a, and on a faster VM in none of
three on both 9a3ae9d and 167408a. Not tried: a standby delay that grows with a node's rank, so that only a few nodes repeat a fence.

## Waiting behind a dead node

With deletes 5 s after the close, the stall began about 4 s after the kill and ended 7 to 8 s after it. That fits
unlinks of files on which the dead node held a shared lock. Creates and opens on other nodes stalled as well, for up
to 4.6 s, although they need no such lock. The likely cause is the kernel's directory lock, which the blocked unlink
holds. A directed test confirmed it, and for the mount's rename mutex too. Since 7fc709a a removal waits outside those
locks, and the slowest write after a node's death fell from 4.6 s to 0.7 s.

## Wrong answers in the soak

`bench` reported wrong answers, but only in rounds that killed a node. `up` unmounts the dead mount before
it mounts again, and for that moment paths resolve in the empty mount point. To test that, a regular file with the
benchmark directory's name was put beneath each mount point, which turns exactly those answers into ENOTDIR. Four kills
gave 183 wrong answers without the file and 0 with it. The soak and the 256 mounts ran on 6b50fcf.

## The figures of 0.3.0

[network-limits.md](network-limits.md) continues from here.

### Test cluster

| Role | Machines |
|---|---|
| Nodes | 48 or 128 VMs with 2 cores and 8 GiB |
| Bundled store | 5 VMs with 8 cores |
| Disk | 1 VM with 8 cores, exported as in [Fencing](../docs/fencing.md#a-disk-server-with-nbd), with the NBD fence agent. The disk file is on ext4 for fault tests and on tmpfs for throughput |

All are AMD EPYC with Linux 7.3. **The network is a user-space tunnel** with a round trip of at least 2 ms and an MTU of
60,000, which runs on the VMs' own cores. Speed differs by up to 2x between VMs, and the leader's lost up to 1.6 cores to its
host. The figures show the shape of the curve, not what a LAN gives.

### Throughput

```sh
leasefs bench publish /mnt/volume --peers ... --peer-index I --seed S --json --keep \
    --workers 16 --warmup 6s --retention 5s --duration 10s
```

Closed loop, so latency includes queueing. The first three rows are from commit 628a49d, with 48 nodes mounted. The others are from
167408a, with 128 mounted, on other VMs. Each row has three runs, and latencies are from the first. The share of linear scaling compares the
means with that of three nodes on the same commit. No run had an error or a wrong answer.

| Setup | Nodes | Files/s | Share of linear | Write p50/p99, ms | Read p50/p99, ms |
|---|---|---|---|---|---|
| A: as above | 3 | 631, 467, 505 | | 37 / 132 | 12 / 51 |
| | 12 | 1,919, 1,691, 1,647 | 82% | 45 / 188 | 15 / 86 |
| | 48 | 3,290, 3,510, 3,818 | 41% | 105 / 393 | 44 / 198 |
| | 128 | 4,334, 2,780, 4,141 | 16% | 229 / 774 | 114 / 317 |
| B: `--skew 0 --workers 128`, and the disk striped over 12 servers | 3 | 968, 1,234, 995 | | 131 / 446 | 155 / 487 |
| | 12 | 4,149, 4,226, 4,364 | 100% | 131 / 420 | 133 / 430 |
| | 48 | 13,046, 12,343, 14,707 | 78% | 190 / 557 | 104 / 840 |
| | 128 | 14,611, 11,182, 14,480 | 30% | 502 / 1,106 | 188 / 709 |
| C: B, with 8 relays that merge the nodes' store connections | 128 | 16,302, 16,633, 18,553 | 38% | 393 / 1,286 | 186 / 1,384 |

**The goal of 60,000 files/s is missed** by a factor of 14, or of 3 with evenly used directories, and no run meets a p99 of 25 ms.
The striping client and the relays only served to find the limits, and are not part of leasefs.

| Setup | Limit | Evidence | Belongs to |
|---|---|---|---|
| A | The busiest directory, times the store's latency | It gets 16% of the files, and each mount's kernel locks it across store round trips. A file takes 5.2 requests, and at 20,000 a second a commit takes 17 ms instead of 8, with half of the leader's VM idle. More workers, smaller files and more disk servers do not help reliably | The round trips to leasefs, their length to this network |
| B | The traffic of the leader's VM | It sends 112 to 137 MB/s. A write takes 90 to 140 ms there, of which the log's sync is 2 to 3. The apply loop is under 50% busy | This network |
| C | The store's apply loop, which had one core in that commit | 80 to 92% busy | leasefs |

### Slowest requests during a failure

Setup A in an open loop, with `--workers 32 --duration 56s`. Write latency counts from the scheduled arrival. Each cell has the
slowest call in the 10 s after its event, in seconds, as the range of three runs.

| Event | 1,500 files/s on 47 nodes: write | Read | Delete | 2,800 files/s on 48: write | Read | Delete |
|---|---|---|---|---|---|---|
| Start, without a failure | 0.5 to 0.7 | 0.3 to 0.4 | 0.4 to 0.7 | 1.2 to 4.7 | 0.9 to 2.0 | 0.8 to 1.9 |
| Leader killed | 0.6 to 0.9 | 0.5 | 0.5 to 0.8 | 3.2 to 4.8 | 1.3 to 2.4 | 1.2 to 2.3 |
| Leader stopped for 10 s | 1.1 to 1.4 | 0.8 to 1.4 | 0.9 to 1.4 | 2.6 to 6.8 | 1.3 to 2.2 | 1.2 to 2.1 |
| One node killed | 0.2 to 4.3 | 0.2 to 0.4 | 0.2 to 7.3 | 2.3 to 10.5 | 1.0 to 2.2 | 1.9 to 3.7 |

The lower rate ran on commit b37f07a and the higher on 167408a, where each election took 0.3 to 0.5 s. At 2,800 files/s, 75% of the
plateau, some mounts fall behind even without a failure. Errors began with the node's death, at that node's share of the load.
In two runs at the lower rate, deletes on about 20 nodes and writes on 3 to 5 waited for its fence, probably renames and removals in a
directory whose children lock it held.

### Promises on separate machines

The nodes ran the [history recorder](../test/history/cmd/history/doc.go) at `--rate 2`. Each round ended with an audit and
`history check` against the recorded faults, so an error had to have a cause, and P5 was checked for each outage.

| Faults, on commit 628a49d with 48 nodes | Operations |
|---|---|
| Power loss of a node, of one replica, of all five, and of everything with the disk server. Pauses of 30 s of a machine, a mount and the leader. Nodes cut off from the store while they reach the disk, in both directions and in each one; a node cut off from the disk. Replicas split without a majority, and one-way. Loss, jitter and reordering. Disks limited to 100 or 200 operations/s. Clocks moved by 1 hour | 858,251 |
| A node and a replica replaced by empty machines, then a pause of the leader. The new node made the audit. No call failed | 458,165 |

Neither round had a violation, and `fsck --checksums` after the second was clean. With 5 and 2 minutes, they are too short to show races
as rare as those that the [16-mount runs](earlier-measurements.md#fault-runs-of-040) find.

P4 has no disk trace here. Instead, on an earlier commit, a write was held in a node's stopped NBD client until another node had taken the file's lock. The
disk server rejected it, and its data was nowhere on the disk. The same write of a node that was not fenced did arrive.

### One machine

Each run had a VM with 8 cores and 32 GiB to itself, with three replicas of the bundled store.

[Testing](earlier-measurements.md#fault-runs-of-040) has the runs with mixed faults on 16 mounts.

**Soak.** `go test ./test/soak -v -timeout 2h -soak.duration 61m` runs `bench publish --rate 1500 --retention 5s` on 8 mounts
and a 2 GiB volume, alternately for 20 s without faults and for 25 s with two: a node or replica killed, or stopped for 9 s.

On commit 1ee25e7 it passed, with 140 faults and over 100 GiB written, 50 times the capacity. There was no wrong answer, and no
error without a fault. `fsck --checksums` was clean and all space came back. Each cell is the median (and the highest) of 14 rounds.

| Minutes | Node RSS, MiB | Replica RSS, MiB | Largest replica directory, MiB | Write p99 without faults, ms | Steal time, % |
|---|---|---|---|---|---|
| 0 to 12 | 126 (132) | 511 (558) | 89 (97) | 68 (142) | 3.2 (7.1) |
| 12 to 24 | 129 (150) | 535 (550) | 91 (95) | 50 (87) | 1.6 (3.4) |
| 24 to 37 | 132 (154) | 551 (599) | 93 (111) | 38 (61) | 0.6 (1.8) |
| 37 to 49 | 135 (162) | 562 (595) | 97 (105) | 44 (138) | 0.4 (3.5) |
| 49 to 61 | 137 (154) | 577 (601) | 96 (124) | 78 (177) | 2.3 (4.6) |

RSS is that of processes that were never killed. From the second period to the last it rises by 6% and 8%, and the directory by 5%; the test
allows 15%. RSS rises in every period, so one hour does not show that it levels off. Nearly all of the directory is the store's [log](../internal/store/doc.go).

**Latency is not flat,** and the test does not check it. Only 3 of the 70 rounds had a p99 within 25 ms. It rises with steal time, but three
rounds between minutes 47 and 52 had 99 to 177 ms with under 1% of it. A new volume on the same VM had 11 to 109 ms in ten rounds.

**Many mounts.** `leasefs up --nodes N`, then `bench publish --workers 1 --duration 20s`, on commit 167408a for 128, 628a49d for 256, and cee67c8 or
33abcec for 500. An idle node takes 37 to 40 MiB.

| Mounts | Start | Idle: cores of all nodes; of the leader | Under load |
|---|---|---|---|
| 128 | 1.7 s | 0.6; 0.4 | Not run |
| 256 | 2.6 s | 0.8; 0.4 | 1,388, 1,194 and 905 files/s in three runs, a write p99 of 380 to 590 ms, and a slowest read of 8.5 s. No node lost its lease, and `fsck` was clean |
| 500 | 8 to 12 s | 2.1 to 2.7; 1.0 to 1.3 | 405 to 590 files/s in four runs, with the cores saturated. No node lost its lease, and `fsck` was clean. The slowest reads took 30 s, but most of the load generator's workers were waiting for its own runtime, not for a mount |

**Many leases ending at once.** Every second one of 500 mounts got SIGSTOP, and SIGCONT once all 250 were fenced and 12 s had passed.
The load is `bench publish --workers 1 --duration 30s`. Three runs on commit 33abcec, each with a clean `fsck`:

| | All 250 fenced after | Fences | All joined again, after SIGCONT | Other nodes that had to rejoin |
|---|---|---|---|---|
| Idle | 7.5 s | 250 | 5.1 to 6.2 s | 0 |
| Under load | 7.6 to 8.2 s | 250 | 9.5 to 14.6 s | 0 |

### At 500 nodes and 400 million files

Ten times the design's peak is 150,000 files/s, or 300 on each node. `go test ./test/scale -v -nodes 500` runs that load for one
simulated second on real nodes without FUSE, against a store of unlimited speed with a round trip of 1 ms:

| Nodes | Requests for each file | Bytes sent; received | From create to verified: median; longest | Requests/s of an idle node |
|---|---|---|---|---|
| 48 | 5.3 | 1,750; 387 | 5.6 ms; 24 ms | 7.7 |
| 500 | 5.3 | 1,759; 532 | 5.6 ms; 55 ms | 7.2 |

So nodes do not slow each other down, but the store would have to answer 800,000 requests/s. The limits below are estimates from
these counts, the code and measured costs, in the order in which they are reached. No volume of 400 million files was run or simulated.

| Limit | Cost | Reached at |
|---|---|---|
| 1. The leader's request rate | About 45 µs of CPU for each request with a native network stack, and 70 to 90 µs in setup A | About 4,000 files/s for each core that serves requests. Beyond that, batches grow and latency with them: in setup C a file takes one request |
| 2. The store's apply | [Up to 6 cores](store-parallel-apply.md) on each replica, and more replicas do not help. On one core a file takes 33 µs in setup B and 50 µs in C. Several cores give [the store's own benchmark](measurements-0.4.md#key-store) 1.3 to 1.6 times the rate | **About 30,000 to 45,000 files/s at this speed per core**; not measured on separate machines. Only several volumes, each with its own store, go further |
| 3. The store's cache | 400 million files take about 50 GB on each replica, against a default cache of 768 MiB. A write to an uncached key reads the disk inside the apply loop | At 100 µs for each read, 10,000 such keys/s. Deleting old files is the worst case. Refilling a replica takes over 2 minutes |
| 4. The log merger | One node merges all space logs, 48 areas for each read and commit in sequence, and rewrites a 4 KiB bitmap for each area | At 5 ms for each step, about 10,000 areas/s and 40 MB/s of Raft log. New files touch few areas. Deletes scattered over a full 16 TiB volume (131,072 areas) touch one each, so a pass grows to about 14 s, and freed space returns that late |
| 5. Heartbeats and horizons | An idle node makes 5.2 reads, 2 writes and 2.5 lease renewals a second. All nodes together count the members about 12 times a second, and list the horizons at most 200 times | 4,900 requests/s: 1.2 cores of the leader, measured with 500 idle mounts. The cost is linear in the node count |

Three effects have no threshold:

- A joining node checks that it can fence each member, so the work of a simultaneous start grows with the square of the node count.
- All nodes claim areas from the same 32 candidates, so claims conflict more often when hundreds start to write at once.
- One dead or paused node holds back the reuse of all freed space until its fence, which happens ten times as often with ten
  times the nodes.
