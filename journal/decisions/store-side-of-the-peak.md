Status: measured. The store is not what limits the main job, and half of its CPU time was not reached. Only huge pages were kept.

# The store's side of the peak

## Problem

The replicas seemed to use 30% of one machine's CPU time, and on 48 machines a commit under a directory's lock takes twice its floor.

## One machine

That share was from [6 mounts on 4 cores](cpu-time-of-a-file.md). With 48 saturated mounts on 32 cores, at 7b06ac36, the replicas have 14%: 453 µs for each file, against 2,100 in the nodes. Five cores are idle.
So a free store would gain 16%. The replicas of [0.3.0](../tuning.md#beside-030-again) used 454 to 525 µs, and its nodes 1,212 to 1,360.

| Part of the replicas' profile | % |
|---|---|
| Sending on sockets, with the wake-up of the receiver | 18 |
| Execution: leader; followers | 9; 9 |
| Polling and reading the nodes' sockets | 14 |
| Parsing, reads and read leases | 14 |
| Log writes | 5 |
| The Go scheduler; its monitor | 6; 3 |
| Watches | 0.5 |

A temporary build switched its settings at random every 450 ms, as in [tuning](../tuning.md). Each cell has files/s and the replicas' µs for each file. The standard error of a rate is 1 to 2% in the first run, and 2 to 3% in the second, which had 3 cores of steal.

| First run | 16 workers | 4 workers |
|---|---|---|
| Unchanged | 8,176; 453 | 7,229; 549 |
| A node sends every 2 ms | 8,187; 431 | 6,930; 546 |
| Every 4 ms | 8,267; 390 | 6,345; 473 |
| Every 8 ms, so 0.8 packets for each file in place of 2.8 | 8,540; 322 | 4,342; 603 |
| One ordinary lane | 8,335; 394 | 7,252; 509 |
| One lane and one read in flight | 8,288; 404 | 7,132; 532 |
| A node collects its output for 2 ms, not 0.6 | 8,218; 425 | 7,194; 534 |
| 2.5 ms between entries | 8,374; 395 | 7,135; 483 |
| The third replica gets its entries every 32 ms | 8,149; 464 | 7,284; 544 |
| No compression | 8,217; 435 | 7,262; 541 |
| The leader's loops sleep for 400 µs between polls | 8,205; 425 | 7,496; 473 |
| One goroutine sends all responses | 8,281; 453 | 7,123; 520 |

| Second run | 16 workers | 4 workers |
|---|---|---|
| Unchanged | 7,061; 453 | 6,859; 530 |
| 2 ms between entries | 7,034; 450 | 6,914; 476 |
| Sleeping loops | 6,848; 447 | 6,993; 487 |
| Both, and one lane | 7,107; 397 | 6,571; 430 |
| 3 ms, sleeps of 1 ms, one lane, no compression, one goroutine | 7,138; 343 | 6,061; 367 |
| Nodes under `SCHED_BATCH` | 7,174; 454 | 6,964; 520 |
| The replicas on 6 cores | 7,435; 398 | 6,735; 490 |
| Each node pinned to one of 24 cores | 7,323; 480 | 7,790; 500 |

I had expected batching to save the nodes' time too. With under a third of the packets they used 2,028 µs in place of 2,100. No setting was kept: each adds latency wherever the store has cores of its own, and pinning helps only `up`.

## The commit under a directory's lock

Two mounts with 48 workers, behind a leader that delayed the responses of reads by 3.5 ms and those of commits by 8, with a forced send interval of 7.6 ms. One run, with a standard error of 5%:

| | Files/s | Wait of an expedited commit, ms | Transactions for each file |
|---|---|---|---|
| Unchanged | 832 | 0.13 | 0.6 |
| 16 lanes, 12 of them ordinary | 877 | 0.02 | 0.7 |
| One waiter at the lock expedites a commit | 795 | 0.17 | 0.8 |
| Every unlink and rename is expedited | 846 | 0.70 | 1.0 |
| That, with 16 lanes | 899 | 0.03 | 1.5 |

So the mean wait of 3 ms is that of other commits. One that delays calls waits for no lane or interval. At the peak on 48 machines no write waited for a read lease, and none had a conflict.
A good host's commit took 7.2 ms there: a round trip of 2.6, replication 3.3, the entry's wait 0.4, and 0.9 for the rest. On a host with 60% steal time a plain read took 20 ms.

### A follower that confirms the commit

[That design](network-commit.md#tried-or-rejected) stays unbuilt. The leader would send the result after its own log write, and a follower its acknowledgement directly to the node.

- It saves one hop, 1.3 ms: 13% of the lock's cycle on a good host, and 4% on a slow one. Only slow hosts miss the peak, and they would have to receive two messages.
- A node could then know a revision that the leader has not applied. Holding each read for the results already sent adds up to a hop to 4 queries for each file. Holding only those of pending keys lets
  a read return a lower revision than an earlier commit.

## Execution

With task directories the leader executes for 75% of the time at 26,000 files/s, or 29 µs for each file, half of it in the warmer. A temporary benchmark with the same transactions, 6,000 directories and 77,000 live files gave the same profile:
18 searches for each file, of 7 steps each. It chose a variant at random for each entry. µs for each file, without and with the change:

| Variant | Leader | Follower |
|---|---|---|
| No warmer | 23.6; 27.2 | 15.8; 17.4 |
| No prefetch of the upper levels | 23.6; 23.6 | 15.8; 16.1 |
| Two lines of a record | 23.6; 23.9 | 15.8; 15.8 |
| Groups of 4 KiB | 20.3; 20.2 | 13.3; 13.7 |
| The next group's searches advance between the operations of this one | 20.3; 22.7 | 13.3; 16.7 |
| A second goroutine searches ahead on a snapshot, and leaves the addresses (elapsed time) | 21.5; 20.4 | |

I had expected a third from each of the last two. The executing core still has to load the leaves and records itself.

After a restart with 2 million files, the search for cold keys costs the leader's event loops a further 57% of its execution time, and a follower 21% of its own. That was not changed.

### Huge pages

[Earlier trials](../store-execution.md#cache-misses) gained at most 4%. These had 77,000 live files or more, on a host whose policy is `madvise`, and ran side by side on loaded cores.

| | Small pages | Huge pages |
|---|---|---|
| That benchmark's leader, µs for each file | 22.7; 20.7; 20.9; 21.1; 23.3; 20.6 | 16.9; 18.0; 17.3; 14.8; 18.5; 18.2 |
| Apply time of one follower over that of the other, before and after its heap was collapsed, under `store bench --batch 8 --directories 6000 --rate 9000` | 1.03; 1.01; 1.00 | 0.84; 0.86; 0.86 |
| Its CPU time over the other's | 1.09; 0.93; 0.97 | 1.05; 0.78; 0.82 |
| Saturated files/s of one replica, alternately, at a load average of 60 | 24,800; 26,300; 29,100 | 28,200; 27,900; 22,300 |
| CPU time of four nodes over that of four others | 1.01; 0.95; 1.00 | 0.94; 1.01; 1.00 |

So execution takes 14 to 20% less time. No gain of a rate was shown, and nodes gain nothing.

A replica now calls `MADV_COLLAPSE` every 5 s on each block of its heap that is at least 7/8 resident. `MADV_HUGEPAGE` needs no goroutine, but under the default `defrag` a page fault then waits for compaction.
Here a collapse took 2 to 11 ms on average and up to 44. A thread that used the block waited 1.2 to 1.6 ms of that, and at most 3.4. The advice changes no content, and a failure leaves small pages.
