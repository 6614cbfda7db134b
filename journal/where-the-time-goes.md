Status: current. One table for each measured version of the main job at full size.

# Where the time goes

## Method

The [rig](../docs/performance.md#the-rig) has 48 nodes with 2 cores, 3 replicas with 8 and `--max-txn-rate 20000`, and 12 disk servers with 4. The VMs are unselected, and 2 ms apart.
Their network is a tunnel in user space, whose CPU time is in the figures. The job has three phases:

1. `rig populate --files 834000 --data-interval 100 --workers 100` on each node, for 40 million files.
2. All nodes mount.
3. `rig load --files 15000 --workers 48 --retention 3s --cold-read-share 0.05`: 720,000 files, or 48 s of the user's peak. Each is written, read on another node and deleted.
   Meanwhile each node reads and verifies 41.7 MB/s of eight shared files of 512 MiB, for 2 GB/s.

Every 2 s a sampler on each machine read `/proc/stat`, `/proc/diskstats`, each process's CPU time and the metrics. Every 0.5 s it read the system call and `wchan` of each thread of the load.
The shares are means over all nodes, until 90% of them had finished.

**The limit.** A file's thread waits for three commits of two round trips and a log write each (4.7 ms), three store reads, one disk write, one disk read and the generator's message to the reader (2.0 to 2.2 ms each).
That is 26 ms, so 48 threads need **8.3 s** for 15,000 files. The CPU bound is near it: 29 FUSE requests of 21 to 33 µs on two cores take 4.6 to 7.2 s. Neither counts the tunnel's CPU time or steal time.
No limit was counted for the two phases that only prepare the job.

## 37f71306

One run, without an error or a wrong answer.

| Phase | Limit | Half | 90% | Last | Long tail | Nodes until 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| Populate | | 231 s | 239 s | 265 s | 26 s | 12% computing and sending, 8% steal, 80% waiting for the leader, which was 61% busy on 8 cores | Slower machines: 34, 26 and 20% steal, against 4% |
| Mount | | 2.2 s | 4.1 s | 6.7 s | 2.6 s | Too short to sample | Slower machines: 43 to 54% steal |
| Publish | 8.3 s | 74 s | 85 s | 194 s | 109 s | See below | Slower machines with equal work: 52, 43 and 44% steal against 4%, and a commit of 19 to 27 ms against 13 |

| Single requests, ms | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create, write and close | 94 | 705 | 12,517 |
| Read on another node | 26 | 373 | 9,241 |
| Delete | 33 | 502 | 9,175 |

| Share of a machine's CPU time | Computing | Sending: the tunnel and interrupts | Steal | Idle | Its disk was busy |
|---|---|---|---|---|---|
| Node | leasefs 21%, the load 12% | 21% | 12% | 38% | 0% |
| Leader | 28% | 20% | 9% | 45% | 33% |
| Disk server | 16% | 19% | 18% | 49% | 21% |

The processes' times overlap with interrupts, so a row can exceed 100%.

| A node's 48 threads waited for | Threads | Mean of one wait, ms |
|---|---|---|
| `close`: the disk write, and then the commit | 12.9 | 14.3 for a group of writes, of which one is in flight 92% of the time |
| The kernel's lock of a directory | 9.4 | |
| `open(O_CREAT)`: a store read and a commit | 5.7 | A read is queued for 4.1, and takes 6.8 |
| `unlink` and `rename`: a store read and a commit | 5.8 | A commit is queued for 3.2, and takes 13.7 |
| The reader's `open`: a store read | 3.5 | |
| The reader's `read`: the disk | 2.8 | 18.0, with the large reads |
| A CPU | 1.7 | |
| The peer's reply, and other calls | 6.2 | |

**The machines mostly waited,** and each wait took three to seven times its floor. Controls of 12 s on the same machines, without the large reads unless stated:

| Load | Files/s | Writer p50; p99, ms | What it shows |
|---|---|---|---|
| Saturated | 12,096 | 71; 385 | |
| `--task-share 1`, so no directory is shared | 12,210 | 86; 322 | **The directory's lock is not the limit,** contrary to [the earlier inference](measurements-0.6.md#48-machines). Its waits moved to the other calls |
| No deletes or renames | 17,624 | 72; 291 | |
| One directory | 3,700, and 6,859 deletes | 175; 635 | There the lock is the limit: 43 of 48 threads wait for it |
| 15,000 offered beside 2 GB/s | 9,538 | Overloaded | |

- **A file takes 4.2 ms of a node's CPU time** at saturation: 1.9 in leasefs, 1.1 in the load and the rest in the tunnel. The peak is 312 files/s for each node, or 1.3 cores before the large reads.
  A node that loses half of its two cores to steal time cannot carry that, and it also delays the threads of all nodes whose files it verifies.
- **The leader's network is full** at about 17,000 packets/s in each direction, so it paces each node to a request in 5 to 7 ms.
- **A slow disk server delays every node.** Their steal time was 0 to 65%, and the slowest took half as many writes as the others.
- **Access times are a hidden cost.** From 30 s after a file's first read, which is their delay, each costs two or three queries, and a commit if the file still exists. They doubled the leader's queries.
  After the run without deletes they took 22,000 operations/s for 20 s. No benchmark since they were added had run for long enough.

## 485 machines, at ec2fb1b0

A cluster can have 500 machines, so 485 were nodes, with one core each. The replicas and disk servers were as above, and the volume was new.
Half of the nodes had mounted after 11.9 s, 90% after 13.2 and the last after 17.0. Each load ran once for 9 s, with 8 threads on each node, and had no error or wrong answer.

| Load | Files/s | Writer p50; p99, s | A commit; a store read, ms | Round trip between replicas, ms |
|---|---|---|---|---|
| 2,000 offered | 1,070, overloaded | 2.6; 6.9 | 461; 94 | 172 |
| Saturated | 1,064 | 1.9; 6.7 | 535; 97 | 205 |
| Task directories, 16 threads, a leader with 45% steal, killed during the last calls | 383 | 5.7; 65 | 2,303; 562 | 309 |
| 10,000 offered, with a killed leader | 574, overloaded | 8.8; 17 | 1,218; 213 | |

**Ten times the machines gave a tenth of the rate.** The nodes were 85% idle, and the disk servers 80%. All waited in the leader's network queue, at 37,000 packets/s in and 32,000 out.
An idle node made 9.6 reads and 2 commits a second. Under load it made 40 reads for 2 files, of which only 5 were paced, and the send interval stayed at 15 ms.
Slow replies then caused retries, up to 14 a second on each node. The loads overran their schedule, so the leader was killed during the wrong ones, and no node was killed.

## 485 machines, at 726a354b

This has [strict pacing](decisions/strict-pacing.md). The VMs were others, and each load ran once. Half of the nodes had mounted after 12.2 s, 90% after 18.8 and the last after 29.5.

| Load | Files/s | Writer p50; p99, s | A commit; a store read, ms | Round trip between replicas, ms | Send interval, ms |
|---|---|---|---|---|---|
| 2,000 offered, 8 threads | 1,996 | 0.10; 0.27 | 13; 11 | 5.4 | 30 |
| Saturated, 24 threads | 20,955 | 0.18; 1.0 | 32; 16 | 2.3 | 53 |

Only the first row has the same load as before. The nodes were 69% idle at saturation, and their threads waited for the next interval, so more threads may give more.

Faults at 2,000 files/s, with no wrong answer. Reads through a killed mount failed, as they must.

| Killed | Longest write on the median node | Other effects |
|---|---|---|
| The leader | 1.5 s | |
| 121 nodes | No more than without a fault, 0.4 s | |
| Both | 4.5 s; nothing completed for 4 s | Three live nodes were fenced, and four restarted ones exited. A few writes took up to 25 s (E61) |

## 56c44ceb

The job of the first table, on other VMs, so the two are no measure of a gain. One run, without an error or a wrong answer.

| Phase | Limit | Half | 90% | Last | Long tail | Nodes until 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| Populate | | 290 s | 301 s | 318 s | 17 s | 10% computing and sending, 6% steal, 83% waiting for the leader | Slower machines: 29 and 28% steal against 3% |
| Mount | | 2.6 s | 3.3 s | 7.1 s | 3.8 s | Too short to sample | A slower machine: 52% steal |
| Publish | 8.3 s | 51 s | 76 s | 135 s | 59 s | leasefs 22%, the load 11%, sending 23%, steal 12%, idle 36% | Slower machines: 20 to 43% steal against 2%, and 11 to 18% idle against 45% |

| Single requests, ms | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create, write and close | 60 | 412 | 4,424 |
| Read on another node | 26 | 287 | 2,998 |
| Delete | 30 | 461 | 2,916 |

Of a node's 48 threads, 7.0 waited in `unlink` and `rename`, 6.9 for a directory's lock, 5.2 in `close`, 5.1 for a CPU, 5.0 in a create, 3.6 in a reader's `open` and 1.8 in its `read`.
The others had finished, or waited for their peer. `close` is no longer the largest wait: a FLUSH took 12 ms in place of 35, with the disk servers' steal time at 18% in both runs.

| Further load on those 40 million files | Result |
|---|---|
| `--task-share 1 --task-files 8 --result-share 0.25` | 9,539 files/s. The kernel's lock for renames between directories held 12 threads |
| 7,000 offered beside 2 GB/s | 6,890. Even that overloaded the slowest nodes |
| The leader is killed during that | One second at two thirds of the rate; the median node's longest write took 0.64 s |
| A node is killed during that | The rate did not change |

## 7b06ac36, with four cores

The nodes have four cores from here on. The volume was empty, each load ran once for 12 to 60 s, and no run had a wrong answer. The limit of a file's write is 13.6 ms: a store read, two commits and a disk write.

| Load | Files/s | Writer p50; p99, ms | Commit; store read, ms, after about 3 in the node's queue | Nodes: leasefs; load; sending; steal; idle |
|---|---|---|---|---|
| 5,000 offered | 4,987 | 36; 358 | 7.3; 4.3 | 8; 7; 5; 21; 60% |
| Saturated, 48 workers | 14,849 | 57; 266 | 12.9; 7.0 | 14; 10; 7; 20; 50% |
| 15,000 offered beside 2,000 MB/s | 13,689, overloaded | 63; 15,139 | 9.5; 5.3 | 17; 10; 9; 20; 43% |
| Task directories, 128 workers | 25,921 | 111; 348 | 26; 8.9 | 27; 14; 10; 18; 33% |

At the peak, 31 of a node's 128 threads waited for a directory's lock, 35 for the node, and 57 for an arrival. **The last nodes are those whose host withholds their cores:**

| At the peak | Steal | Files/s | Commit; store read, ms | Disk write; read, ms |
|---|---|---|---|---|
| The fastest node | 1% | 310 | 7.2; 2.6 | 8.7; 9.7 |
| The four slowest | 58 to 61% | 71 to 133 | 17 to 25; 13 to 21 | 24 to 32; 24 to 40 |

Their steal was 60% at 5,000 files/s too, with a fifth of their time idle, so it is probably a wait at each wake-up of a virtual CPU. With task directories the limit is the leader's execution, at 16.5 ms for a write.

These variants were switched every 2 to 4 s on all nodes at once, in saturated runs. Creates and deletes oscillate by a third, so the latencies say more than the rates. None was kept.

| Variant | An UNLINK without; with, ms | Verdict |
|---|---|---|
| No pacing, at 5,000 and at 8,000 offered | 10.4; 9.5 and 14.3; 18.4 | Pacing costs 1 ms where it is needless, and saves 4 soon after |
| An interval of 3 ms | 13.2; 15.3 | Worse |
| An interval of 12 ms, from which each commit in a busy directory is exempt | 13.2; 12.1 | Within the noise |
| That exemption alone | 13.2; 13.4 | No gain |
| The node always has four processors | 15.2; 13.8, across a change of the leader | 2.9 ms of CPU time for each file, against 2.0 |
| On the six slowest nodes: an idle-priority loop on each core | 17.5; 19.2 | Steal falls from 44 to 17%, and nothing is faster |
| There: the node and the load share two cores; one core | 17.5; 17.0; 16.7 | No gain |

## 0e45147b, with four cores

The job of the first table on 40 million files, in one run without a wrong answer. [Alternating runs](measurements-0.7.md#answers) show no gain over 2a018fa4, which also populated the volume.

| Phase | Limit | Half | 90% | Last | Long tail | Nodes until 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| Populate | | 257 s | 263 s | 267 s | 4 s | Not analyzed | |
| Mount | | 2.7 s | 3.2 s | 3.8 s | 0.6 s | Too short to sample | |
| Publish | 8.3 s | 36 s | 43 s | Over 91 s | Over 48 s | leasefs 18%, the load 9%, sending 9%, steal 6%, idle 55% | Two machines with 61 and 62% steal, which were stopped at 7,024 and 12,798 of 15,000 files. All others had finished after 48 s |

| Single requests, ms | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| Create, write and close | 48 | 223 | 11,796 |
| Read on another node | 18 | 156 | 5,997 |
| Delete | 24 | 272 | 9,241 |

Of a node's 48 threads, 11.6 waited for the node in `open`, 10.6 in `unlink` and `rename`, 6.4 in `close`, 2.0 in `read`, 5.8 for a directory's lock and 2.0 for a CPU.
A commit took 3.3 + 7.7 ms, of which 3.8 in the leader, a store read 3.6 + 3.7, and a disk request 6.2. The leader was 45% idle, and so were the disk servers.

## What stands in the way

The job takes five times its limit until 90%, and over eleven times until the end.

1. **The peak fails on one to six hosts, whose cores are withheld.** At 60% steal a store read takes 16 to 26 ms, and a node publishes 43 to 133 of its 312 files/s. The job cannot move their work.
   Their limit is the serial wake-ups of 29 FUSE requests, above all under a directory's lock. `leasefs exec` could not take over opens or changes [exactly](decisions/exec.md), and directories have [no safe timeout](decisions/kernel-requests.md).
2. **Saturation is the directory's lock times the commit.** With an UNLINK of 8.6 ms the fastest node reached 564 files/s, and all together 24,046. Without shared directories they reach 29,552.
   [No exact way around that lock](decisions/unlinks-of-one-directory.md) was found, and neither pacing nor [the store's side](decisions/store-side-of-the-peak.md) shortens the commit.
3. **Behind that is the leader's execution,** at 17 ms for a write. Several Raft groups would divide it. They are not built.
4. **On one machine it is the nodes' CPU time:** [2.2 ms and 159 system calls for each file](decisions/cpu-time-of-a-file.md), against 102 in 0.4.0.
