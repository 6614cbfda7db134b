# What was not flat in the soak

**Problem.** Earlier soaks ended clean, but a replica's memory and directory rose in steps, and in one the median p99 went
from 34 to 87 ms over 100 minutes. The suspects were Pebble's tombstones, its block cache and fragmented areas. None was the cause:
the state on disk stayed under 3 MiB.

A soak of 33 minutes on commit f8a01a8 recorded metrics, heap profiles and the VM's steal time in each of its 39 rounds.

## Latency

p99 follows the CPU time that the host withholds, and not the age of the volume. The two best rounds were at 8 and 16 minutes, and the worst at 6.

| Steal time | Writer p99, ms |
|---|---|
| Up to 0.6% | 16 to 39 |
| 0.8 to 3.1% | 25 to 74 |
| 4 to 9% | 41 to 52 |
| 14%, one round | 115 |

CPU time for each round stayed at 40 to 49 s in the nodes, and at 43 to 49 s in the replicas except for one round. The earlier
soak recorded no steal time, so this explains it only by analogy. `test/soak` now prints it beside the latency.

One effect did persist: once a restarted replica led, 80 reads a second went to Pebble until the next election. See
[store-state-machine.md](store-state-machine.md#compactions).

## Memory

The heap's goal is 2.5 times the live heap, so it magnifies each difference. When the sampled replica had become the leader, its live heap
had 18 MiB more records and 5 MiB more tree nodes. The likely holder was the list of free nodes: one that is never reused
still points to the subtree that it had. Each checkpoint now drops the list.

| Run | Replica's resident MiB after the first 3 minutes |
|---|---|
| f8a01a8, 33 minutes | 599 to 686; the last rounds 657 to 674 |
| With the list dropped and the new checkpoints, 22 minutes | 565 to 649; the medians of four periods 610, 607, 581 and 592 |

## The directory

That second run failed its check of the directory, which went from 115 to 139 MiB in one round and stayed there. The log kept up to
48 spare segments, so its size was that of the busiest checkpoint interval ever. It now keeps one more than the busiest of the last 16 needed.
Deleting at once was not tried: a segment that is needed again costs 8 MiB of writes.

A third run of 23 minutes failed the same check, now on the largest of the three directories, since a log's size depends on
the replica's role. The size no longer only rose: it moved between 81 and 170 MiB, and the last period fell on a peak. That run
also had a round with 34% steal time and a p99 of 7.5 s, and later rounds with a p99 of 41 to 96 ms at under 0.6%, which steal time does not explain.

The run of 61 minutes in [Scaling](../docs/scaling.md#one-machine) passed with the check unchanged, but its middle period would not
have, so that check can fail by chance. Its p99 doubled in the last 12 minutes at a low steal time, while the mean
disk read went from 0.12 to 0.15 ms. The first 4 minutes were as slow, so age is an unlikely cause; the cause was not found.
