Status: current. The method and the latest figures are in [Performance](../docs/performance.md).

# Measurements during the speed work of 0.6.0

## Questions for separate machines

One machine with 32 cores runs out of CPU in the nodes and the load generator, so it cannot answer these:

1. What limits 15,000 files/s beside 2 GB/s on 48 machines: the leader, the disk servers or the nodes? 0.5.0 overloaded there, and no profile was kept.
2. Does 0.6.0 carry that load, and what is its saturated rate beside 0.5.0 on the same machines?

The smallest cluster that answers them is the user's 48 nodes, with the 3 replicas and 12 disk servers of the earlier figures.

One further question needs a machine that runs nothing else, because 500 nodes take all of `fs.aio-max-nr`: do 500 mounts start, publish and survive the leader's and 125 nodes' deaths?

Later questions, for [the table of where the time goes](where-the-time-goes.md):

3. With 40 million files on 48 machines, what do the writers wait for, and why are the last machines last?
4. What does a leader's or a node's death cost near the peak?
5. What limits one Raft group on 500 separate machines, and does E61 need a shared CPU?

## 48 machines

The rig and flags are those of the manual. Each node read 41.7 MB/s from eight shared files of 512 MiB, in calls of 1 MiB. No run had an error or a wrong answer.
Each series had other VMs, and they differ more than the versions do. The peak offers 15,000 files/s, and overloaded every time.

| Series | Commit | Saturated files/s (writer p99, ms) | Peak, files/s | Steal time |
|---|---|---|---|---|
| 1 | 42957d4e | 7,725 (754) | 6,222 | The leader 33%, nodes up to 62% |
| 2, with 45 of 48 reports | 299af43d | 12,514 (317) | 8,396 | Replicas up to 6% |
| | b0b4955 | 7,959 (676) | 6,511 | Replicas up to 31% |
| 3 | d28181b0 | 16,624 (283); 18,012 (222); 16,256 (274) | 14,714; 13,415; 12,965 | Replicas up to 22%, nodes 56% |
| | b0b4955 | 12,447 (422); 16,379 (289); 18,711 (233) | 14,319; 14,824; 14,261 | Replicas up to 23%, nodes 58% |

Series 2 suggested a gain of 1.6 times. That was a wrong guess from one pair: series 3 shows none, and at the peak d28181b0 lost two of three pairs.
The handover from a leader with steal time may remove the worst runs, which is unproven. Only the newer version encrypts NBD.

[A later control](where-the-time-goes.md) refuted the following inference about the lock. The limit is latency, not the leader's CPU, which used 1.25 cores in series 1. The kernel holds a directory's lock during an unlink's commit, and one directory gets 16% of the files.
In series 1 that predicts 210 creates/s on a node that made 213; see [the options](decisions/kernel-requests.md). A node on a slow host falls behind first, and sets the p99.
At the peak of series 3, one node's reads waited 7.3 ms to be sent and then took 4.6 ms. Its commits waited 2.8 ms and took 10.
Nobody has yet moved the large reads to nodes that do not publish, which would tell the network's share from the node's.

## 48 mounts on one machine

Three alternating runs each, on a machine that ran nothing else. Each row gives the commit's figures, and then those of b0b4955.

| Commit | Saturated files/s | 4,500 offered, writer p99 in ms | Steal, cores |
|---|---|---|---|
| 21fb87d1 | 5,489; 3,930; 4,246 against 2,017; 3,789; 3,953 | Overloaded three times, against 49; 1,450; 160 | 4 to 15, so the rates mean nothing |
| 8756945b, with paced close searches | 5,479; 6,632; 7,007 against 5,852; 9,216; 9,512 | 34; 23; 20 against 38; 23; 20 | 0.5 to 6 |
| d5f3639e | In the manual | In the manual | 0.8 to 5 |

The tail at 4,500 was worse at d5f3639e than at 8756945b, on another host. That was not traced; the polling of d25615b8 lies between them.
Further figures of d5f3639e against b0b4955, for Go's `src/net` and `src/go`:

| Load | d5f3639e | b0b4955 |
|---|---|---|
| `ls -lR` on another mount, s | 1.5; 1.7; 1.5 | 1.4; 1.4; 1.6 |
| `tar -c`, s | 0.9; 1.0; 2.0 | 0.8; 0.8; 0.8 |
| `rm -rf`, s | 2.4; 2.5; 2.1 | 2.2; 2.2; 2.3 |
| 500 times `echo y > EXISTING`, s | 1.7; 1.7; 1.6 | 2.0; 2.3; 2.2 |
| `bench overwrite`, writes/s | 346; 302; 338 | 302; 277; 322 |
| `bench append`, p99.9 in ms | 49; 92; 50 | 41; 45; 42 |

The cheaper search at a close did not help a shell with 1,000 open outputs, although it helped another program with as many. The cause is unknown.

## 500 mounts on one machine

`test/cmd/nodescale` ran once at d4702934, on 32 cores. The nodes started in 7.4 s. There was no error or wrong answer, and no live node was fenced.
One generator process reached 3,460 of 5,000 offered files/s. The probes overloaded the cluster without any fault, so they do not measure the stall of a fault:

| Killed | Longest publication, s | Longest append, s |
|---|---|---|
| Nothing | 8.3 | 17 |
| The leader | 5.8 | 17 |
| 125 nodes | 12 | 21 |
| Both | 58 | 67 |

Two runs at d5f3639e used `-rate 4 -probe-interval 2s`. The first had not ended after 200 s, and its output was lost.
In the second, on a host that withheld 15% of the CPU time, the nodes started in 21 s, and the generator reached 1,493 of 2,000 files/s.
The longest probe took 0.17 s without a fault, 2.0 s after the leader's death and 4.1 s after that of 125 nodes, with no error or false fence.
**The last phase, which kills both, had not ended after 160 s,** and 7,000 threads were runnable. No profile was taken, so the cause is unknown (E61).

At a1f1c2db, with the same flags and 1% steal time, the nodes started in 8.8 s and published the offered 2,000 files/s with a writer p99 of 2.8 s. One run, with no error or false fence:

| Killed | Longest publication, s | Longest append and read, s |
|---|---|---|
| Nothing | 0.06 | 0.07 |
| The leader | 2.1 | 2.2 |
| 125 nodes | 0.11 | 0.14 |
| Both | 0.87 | 4.3 |

Before [the watchdog's fix](decisions/faults-of-many-nodes.md), 9b6d6dbe had collapsed on a slower VM after the leader's death alone, with 10,000 runnable threads.

## The last comparisons

Each alternates a commit with b0b4955 three times. The manual's rows for `bench publish` on one machine are of 134081d5, its other rows there of 0c7b405a, and those for 48 machines of 56c44ceb.
The first run of 0c7b405a lost 2.2 cores to steal time, and the second of b0b4955 1.4. Rows that the manual omits:

| Load | 0c7b405a | b0b4955 |
|---|---|---|
| `bench append`, records/s | 3,672; 10,618; 11,036 | 10,244; 5,181; 10,553 |
| `bench flock`, updates/s | 186; 221; 257 | 185; 179; 206 |
| `bench rewrite`, rewrites/s | 10; 24; 24 | 21; 13; 19 |
| `du`, s | 0.24; 0.20; 0.22, and under `exec` 0.11; 0.08; 0.09 | 0.20; 0.18; 0.19 |
| `tar -c`, s | 1.04; 0.96; 0.77, and under `exec` 0.89; 0.74; 0.72 | 0.76; 0.76; 0.70 |
| `cp -a`, s | 11.2; 8.7; 8.1 | 8.1; 8.4; 7.5 |
| `rm -rf`, s | 3.5; 3.3; 2.9 | 3.0; 3.1; 2.9 |
| `cp` of 256 MiB, s | 1.7; 1.5; 1.4 | 1.2; 1.1; 1.2 |

On 48 machines the leader's steal time decided much: 2, 13 and 15% in the saturated runs of 56c44ceb against 8, 29 and 16%, and at the peak 22, 8 and 11% against 1, 12 and 3%.
At the peak 56c44ceb lost all three pairs, as d28181b0 had lost two. Its nodes used 23 to 26% of their CPU time against 20 to 21%, for fewer files. TLS on 2 GB/s of reads is a likely part of that, and was not measured alone.

The README's test command took 283 s on two cores of a quiet machine at a1f1c2db, with an empty build cache and without cgo.
