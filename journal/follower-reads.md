Status: removed after commit 4ac9af7, in favor of [pacing](pacing.md).

# Follower reads

## Problem

Every request goes to the leader, and its queue lengthens the round trips under the kernel's directory lock. A prototype without any
guard gained about 40% on 48 machines when followers answered reads. This is the version that keeps reads linearizable.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where a write waits for the followers | Before the leader applies it. Nothing is visible earlier, so one gate covers responses, reads, watches, failed comparisons and retries | A gate on each of those paths. ReadIndex, which adds a round trip to the leader to each read |
| How a new leader waits out old leases | A follower's lease ends within the leader's own, so the vote embargo covers it at no cost | A wait after the election, which slows failover and which a replica of 0.3.0 would skip |
| A follower that restarts or gets a snapshot | Leases and acknowledgements name a random session, and a lease names the index to apply first | The member id: a new process would acknowledge writes without knowing the old one's read leases |
| A write of a key that a follower has leased | It is applied and hidden, with every later command that does not commute with it. Followers stop applying before it, and refer blocked reads to the leader | Delaying the acknowledgement, which stops all writes for up to 56 ms. Announcing writes first, which adds a round trip to each |
| A slow follower | No lease for 500 ms after it has lagged 30 ms behind the quorum | |
| A failed follower, for a client | One timeout of 200 ms, and then probes in the background | Retrying with real reads, which keeps the p99 high |

## What went wrong

Hiding keeps the store linearizable, and the store's tests and the history checker passed. But the file system relied on more: that a
leased key's write is not *applied* before the lease ends. Both faults were found by reading, and then reproduced with a simulated store that hides.

- A reader defers its subscription until shortly before its lease ends. A hidden `truncate` had already found no subscriber, and returned
  with the reader's kernel stale. The response now says that the write was hidden, and the writer then notifies subscribers. The
  reader subscribes without a condition, because it would learn of the conflict only after the lease. At first it then always refreshed
  the kernel, the suspected reason why node CPU rose from 0.9 to 1.7 ms for each file on 48 machines. Now it first reads whether the entry has changed.
- A read hold at the latest sampled revision could lie above a hidden free of the leased extents. It now takes the older sample.

## Evidence

- The seeded simulation has pauses, partitions, restarts with an old state, snapshots, removed members and clocks 5% apart. 300 seeds
  are linearizable, and each of 16 removed guards is detected within 50 seeds. A lease that outlasts the leader's went undetected until
  partitions left a follower on the old leader's side. Keeping the session across terms was not detected in 300 seeds: the lease's index covers it.
- With real processes, four removed guards are detected. The store's linearizability test passes with 3 and 5 replicas, and during a rolling upgrade from 0.3.0.
- The history checker passed 75,800 operations through mounts, with 44 faults.

## Cost and gain

With 6 mounts on one VM under `bench publish`, followers answered 50,821 reads and refused 14, the leader answered 578, and no write was hidden.
Nodes choose a follower at random, which split those six 5 to 1.

The slowest call in ms, in the setup of [failover.md](failover.md):

| Fault | Off | On |
|---|---|---|
| Follower killed | 51 | 251, 194 |
| Follower paused | 73 | 336, 209 |
| Follower cut off | 234, on an overloaded host | 226, 193 |
| SIGTERM of a follower | Not run | 160, 49 |
| Leader killed, paused or cut off | 416-1,012 | 475-881 |

One host cannot show a gain in throughput, because there the replicas share their cores.

## On separate machines

The cluster is that of [network-limits.md](network-limits.md). Saturated files/s:

| Load | Off | On |
|---|---|---|
| 48 nodes, default directories, alternating | 14,468; 11,998; 14,192 | 13,302; 14,574; 11,353 |
| 48 nodes, `--task-share 1`, single runs on earlier commits | 20,600 to 24,969 | 16,106 |
| 128 nodes, the same | 18,828 to 21,704 | 15,805; 14,200; 11,609 |

The leader's packets halve and its round trip falls by about 1 ms, but a commit takes 12 ms inside it instead of 9, so the busiest directory gains nothing.
In one second on 128 nodes, a follower's goroutines waited 16.5 s in `WaitForAdmission`, and 12 s for `followerReads.mutex`, which also delayed
its acknowledgements. That mutex is the first thing to fix. With a slow follower the rate halves.

## Removed

Commit 4ac9af7 is the last with follower reads. With [pacing](pacing.md) at 8 ms, 48 nodes gave 16,400 files/s with them and 21,200 without, in consecutive runs with the same
leader's VM. A commit took 7.5 ms in the leader instead of 3.5. On 128 nodes without pacing they lost 13%, although the floor, which pays for no guard, gained 25%.
The limit there is now the execution of writes, which every replica repeats.
