Status: current.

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

A run of 61 minutes on 167408a passed with the check unchanged, but its middle period would not
have, so that check can fail by chance. Its median p99 doubled to 38 ms in the last 12 minutes at a low steal time, while the mean
disk read went from 0.12 to 0.15 ms. The first 4 minutes were as slow, so age is an unlikely cause; the cause was not found.

## The directory, explained

The log holds one checkpoint interval, and each entry takes at least 4 KiB of it. That made its size vary in two ways:

- A faster machine makes smaller batches, so more entries for the same load. Rounds with a fast host had 113 MiB, and those after minutes of 13% steal time 73 to 81.
- A restart began a new interval while the log kept the old one, and the spare segments of that peak stayed for 16 checkpoints.

A checkpoint after 16,384 log writes was the first fix. It left the second cause, since a restart reset the count too: two of three replica kills were
followed by a step, from 89 to 131 MiB and from 112 to 138. The count is now the distance from the last checkpoint's index. An 18-minute
soak then passed with the check unchanged, at 81 to 107 MiB, and 88 to 92 in 14 of its 21 rounds. A replica that catches up can still add two
segments for a few minutes, which is more than the check's 15%, so a soak with few rounds in a period can still fail by chance.

## Latency, again

Each round now times a synced write and a chain of memory loads that do not involve leasefs. In 33 rounds of two soaks, p99 was
10 to 20 ms in all 23 with at most 2.1% steal time, and 23 to 77 ms in the other ten. The last period of the 18 minutes was the fastest.
Without steal time the probes still ranged from 114 to 196 µs and from 31 to 175 ns, so the VM's speed varies in ways that steal time does not show.
The load is about 75% of what 8 cores carry, which magnifies that. This is the likely cause of the 38 ms above, but no such period recurred, so it is not shown.

## The hour on 1ee25e7

It passed with all checks unchanged; [separate-machines.md](separate-machines.md#one-machine) has the table. Three things remain open.

**The last period was the slowest again.** Seven consecutive rounds, from minute 47 to 53, had a p99 of 99 to 177 ms at 0.6 to 3.5% steal
time. The next round had 18 ms, the best of the run, so the slowdown does not accumulate. The memory probe took 193 to 256 ns in those rounds
against a median of 193, but other rounds with over 210 ns had a p99 of 29 to 35 ms. Over all 70 rounds, p99 has a correlation of 0.57 with
steal time and of 0.19 with that probe. So the probe does not confirm the guess above. As a control, a new volume ran ten rounds without faults
on the same VM right afterwards:

| Steal time | Rounds | Writer p99, ms |
|---|---|---|
| Up to 1.3% | 6 | 11 to 27 |
| 1.7 to 6.3% | 4 | 44 to 109 |

That shows the VM's noise, but no slow round without steal time. The control did not alternate with the old volume, so it cannot separate age,
earlier faults and the host. Alternating rounds on an old and a new volume would.

**The directory's check can still fail by chance.** Four rounds of the last period had 122 to 124 MiB, starting after a kill of the replica that
then had the largest log: 14 segments against 10 and 11. Two more had 104 MiB, and the limit was 105. Seven rounds above it would have failed the run.

**The medians of RSS rose in every period,** the replica's by 24, 16, 11 and 15 MiB. Its last four rounds were back at 534 to 553 MiB, so this
may be the garbage collector's variation. No longer soak was run.

## Two hours beside a new volume

Each round now measures the aged volume and a new one, which is replaced every eight rounds. It runs them one after the other, and then at the
same time. A first attempt only alternated, and was stopped after four minutes: other work made p50 vary tenfold between consecutive runs.

The nodes and replicas of e4d441f passed `-soak.duration 121m -soak.rate 600`, with the test of bb4b3b3. That was 83 rounds on 8 mounts, with 166 kills and pauses
of nodes and replicas, and 54 GiB written to a disk of 2 GiB. `fsck` was clean, and all space returned. These are the medians of each fifth:

| Minutes | 1 to 24 | 25 to 49 | 51 to 73 | 74 to 98 | 99 to 122 | Second half |
|---|---|---|---|---|---|---|
| Node RSS, MiB | 132 | 134 | 136 | 137 | 134 | |
| Replica RSS, MiB | 459 | 463 | 461 | 494 | 472 | |
| Replica's directory, MiB | 57 | 65 | 65 | 73 | 73 | |
| Writer p50; p99, ms | 20; 182 | 11; 56 | 12; 76 | 8; 81 | 6; 23 | |
| Aged ÷ new, alternating: p50; p99 | 0.97; 0.71 | 0.94; 0.63 | 1.02; 1.26 | 1.04; 1.19 | 1.06; 1.11 | 1.04; 1.12 |
| Aged ÷ new, concurrent: p50; p99 | 1.19; 1.31 | 1.04; 1.12 | 1.02; 1.05 | 1.01; 0.97 | 1.02; 1.05 | 1.01; 1.01 |

The limit of 1.2 applies to the last column. The machine was shared, at times with a load above 200 on 32 cores, so single ratios ranged from under 0.01 to 12.
In the second half the quartiles of the p99 ratio were 0.86 and 1.47 when alternating, and 0.96 and 1.10 when concurrent. So the alternating rounds alone
cannot exclude 1.2, and the concurrent ones can hide a cost that slows both volumes. The directory moves in log segments of 8 MiB, between 40 and 89 MiB;
its median rose by two of them, which this run does not explain.

Ten minutes on 4e6664d, with 16 faults, had ratios of 1.00 to 1.09 and a directory of 72 to 80 MiB from the first round. That run failed one check: it was too short to write
ten times the disk's size.

## One hour after the fixes

4a4dbb3 passed `-soak.duration 62m -soak.rate 600`: 46 rounds, 92 faults and 30 GiB written, at a load average of 100 to 290 on 32 cores. These are the medians of each fifth:

| Minutes | 1 to 12 | 13 to 24 | 25 to 37 | 38 to 49 | 50 to 62 | Second half |
|---|---|---|---|---|---|---|
| Node RSS, MiB | 129 | 131 | 132 | 135 | 135 | |
| Replica RSS, MiB | 460 | 467 | 471 | 472 | 477 | |
| Aged ÷ new, alternating: p50; p99 | 0.99; 1.11 | 0.93; 0.62 | 1.28; 1.31 | 1.01; 0.84 | 1.16; 1.60 | 1.11; 1.18 |
| Aged ÷ new, concurrent: p50; p99 | 0.98; 1.03 | 1.17; 1.33 | 1.01; 1.08 | 1.00; 1.06 | 0.99; 0.94 | 0.99; 1.01 |

The replica's median rose in each period, within the range of the run above; its last sample was 466 MiB. An earlier attempt ended after 5 minutes with a deadlock at a rejoin, which was then fixed.

## One hour under an independent checker

2b41d12 ran on 3 mounts for one hour, with 1,997,585 calls and 391 faults, and ended with a clean `fsck`. No synced or closed data was lost. The checker reported 40 violations.
Of those, 31 were `ENOSPC` near the end, with 992 of 1,023 MiB used. The checker's leftover files are the suspected cause, and all space returned after a restart and their removal; a leak was not excluded.
The tester attributed the others to known issues and permitted errors.

The replica that was never killed levelled off at about 480 MiB. The node that was never killed did not: its RSS rose from 149 to 287 MiB, under its limit of 512 MiB.
From the code, the chunk cache keeps emptied segments until their eviction. With `--memory-limit 64MiB`, its RSS stayed at 90 to 94 MiB for 14 minutes.

Two runs with 48 mounts had 174,657 calls and 49 faults. They reported 53 violations, attributed to `ENOTCONN` on old descriptors and to the reuse of inode numbers in the checker's ext4 reference.

A later test settled the full volume: the checker's own files filled it. Used space equalled the files' blocks in 5 runs, and was 0 after their removal in 6 of 6.

## The checker on c3a5447

Twelve runs had 2.01 million calls and 842 fault slots, some of them without effect. They covered 3 and 5 replicas, etcd, 48 mounts and one run of 42 minutes. No synced or closed data was lost.
Nine ended with a clean audit and `fsck --checksums`. Three, including the longest, hit a timeout of the harness before their audit.

The checker printed 270 violations. The tester attributed 110 stalls and one torn append to large appends from absent pages, 94 `EIO` to the rule for lost locks, 36 slow calls to late retries of renames,
and the rest to dead mounts, permitted errors and the harness. Of 14 `EINTR`, four were read.

A node's RSS rose from 117 to 269 MiB in the 42 minutes. Its data cache grew from 3 to 45 MiB of 128, which `GOGC=400` multiplies; the live heap ended at 41 MiB, and the profiles showed no leak.
With `--memory-limit 48Mi`, RSS stayed at 78 to 83 MiB for 13 minutes.

## The checker on e794221

Three runs of 90 to 200 s, one of them with 48 mounts and 11 of the 28 workloads, had 301,074 operations and 63 faults. Two more ran on slightly earlier commits. All five ended with a clean audit and `fsck --checksums`,
and none lost confirmed data or read a stale value. They printed 30 violations: 15 slow calls in one stall of large appends, 8 `ENOTCONN` on a killed mount, and 7 marks.
Six of the marks were of files that had no `fsync` or `close` before a crash. The seventh followed an append that was refused between a fence and the rejoin, and another node's `link` succeeded before it appeared.
That was seen once, and was not reproduced. Only a part of the checker's self-test ran.
