# Tuning the new request path

## Problem

With the event loop, the frame protocol and the prefetch, 48 mounts still saturated at 9,900 to 11,200 files/s, no higher than 0.3.0.
The leader's metrics showed why. It applied 440 groups a second, at 1.24 ms each, and then wrote some 30 responses on the same goroutine.
A write spent 6.1 ms in the leader, and 4.8 ms with the logs on tmpfs. 0.3.0 had left the socket writes to other goroutines.

## Method

Steal time moved throughput by 8 to 13% for each core, which hid every smaller effect in separate runs. So I built a binary that read its
constants from shared memory. During one closed-loop `bench publish`, a script drew a random combination every 280 ms, and counted files for the
last 200 ms. A regression of the logarithm of the rate on the settings and the steal time gave each effect. The first experiment counted only
renames, a tenth of the files, by mistake. The second had 5 cores of steal on average.

## Results

Change of files/s in percent, on 48 mounts. The standard error is 1.3 to 1.6 with 16 workers, and about 2 with 3 or 4.

| Setting | First: 16 workers | 3 | Second: 16 workers | 4 | Kept |
|---|---|---|---|---|---|
| Another goroutine sends the responses of a group of 3 or more | +10.6 | +20.1 | | | Yes |
| One goroutine for every 6 responses | +11.4 | +17.2 | | | No better |
| Only for groups over 24, against over 2 | | | -1.0 | -0.1 | No |
| A node flushes without waiting for other events | -4.0 | -6.5 | | | No |
| It waits up to 1,000 µs; 600 µs, instead of 200 | +3.4 | -4.2 | +2.6 | +2.3 | 600 |
| No parallel apply; three times the backlog for it | +5.0 | +0.8 | +0.5 | +0.7 | No: the first row made groups small |
| The peer's reader never applies | +2.2 | +1.3 | +1.8 | -4.3 | No |
| One commit in flight for each node, instead of two | +1.3 | -2.1 | -1.6 | -4.7 | No |
| Four; three | -4.5 | +9.9 | -3.7 | +3.8 | No |
| No deferral of the third replica's entries | | | -2.5 | +1.8 | No |
| No lookup prefetch | -0.3 | +1.5 | -1.8 | -0.9 | No |
| No polling in the node | -1.4 | -1.5 | | | No |
| 6 loops in the leader instead of 3, varied only between runs | | | +5.2 | +3.1 | On 20 cores or more |
| Nodes at nice -5 | -4.5 | -6.5 | | | No |
| Nodes at nice 5 | +4.2 | +1.8 | | | No |
| Nodes under `SCHED_BATCH` | +3.9 | +0.4 | +4.0 | +3.1 | No |

The last two stop a node from preempting its callers, so it handles more requests for each wake-up. On a machine whose cores all run jobs, I
expect each request to wait for a time slice instead. I did not measure that.

## Beside 0.3.0

These ran in rotation with the figures of [the manual](../docs/performance.md). On one machine the main number did not change: the new path
gained about what the coherence fixes had cost.

| Figure | 0.3.0 | Steal | cb2ad3b | Steal |
|---|---|---|---|---|
| Writer p99 in ms at 6,000 files/s | 123; 21; 24 | 3.1; 0.1; 0.5 | 26; 750; 23 | 0.2; 7.4; 0.4 |
| At 8,000 | 2,572; 1,376; 44 | 9.1; 7.6; 0.6 | 2,474; 82; 40 | 5.7; 2.5; 0.3 |
| At 10,000 | 4,293; 1,769; 130 | 7.4; 6.1; 0.4 | 4,719; 1,286; 901 | 4.7; 2.0; 0.1 |
| Saturated files/s | 7,184; 9,719; 9,856 | 6.5; 3.3; 0.8 | 8,968; 8,774; 9,948 | 1.8; 3.5; 0.1 |
| Node µs for each file | 1,675; 1,271; 1,365 | | 1,626; 1,596; 1,578 | |
| Replica µs | 578; 442; 514 | | 421; 391; 411 | |
| System calls: nodes, replicas | | | 116, 11 | |

| Saturated files/s | 0.3.0, with up to 2.8 cores of steal | 6d3f4af, with up to 0.8 |
|---|---|---|
| One directory | 5,288; 7,739; 7,489 | 6,137; 7,291; 8,685 |
| Task directories | 8,978; 11,283; 11,361 | 10,006; 10,265; 11,842 |
| A third renamed | 6,797; 9,225; 10,336 | 9,081; 10,544; 12,378 |
| That in four directories with listers | 7,318; 7,456; 8,962 | 6,874; 8,156; 9,290 |
| Delayed reads, remote deletes | 7,312; 8,509; 10,380 | 8,371; 8,752; 11,072 |
| Small writes | 7,562; 9,363; 11,749 | 8,385; 10,005; 11,942 |

One program on two mounts, in ms. The tree is `net` and `go` of Go's source, and the text file is `seq 8000000`.

| Program | 0.3.0 | 6d3f4af |
|---|---|---|
| `tar -x` | 3,070; 2,720; 2,104 | 2,895; 2,690; 1,873 |
| `cp -a` | 3,478; 3,333; 2,847 | 3,518; 3,561; 2,888 |
| `rsync -a` | 6,807; 5,675; 4,776 | 5,336; 6,336; 4,865 |
| `rm -rf` | 1,600; 1,035; 874 | 950; 884; 782 |
| `du` | 176; 149; 131 | 224; 188; 155 |
| `du` again | 108; 103; 90 | 194; 157; 179 |
| `grep -r` | 614; 522; 495 | 408; 453; 411 |
| 4 KiB writes | 977; 725; 661 | 673; 620; 585 |
| 4 KiB reads | 830; 647; 563 | 524; 532; 493 |
| `awk` | 2,269; 1,481; 1,323 | 1,117; 1,134; 1,129 |
| Write 1,500 MiB | 1,693; 753; 647 | 791; 923; 839 |
| Read it | 1,240; 557; 464 | 559; 657; 569 |

So `du` is slower, and one stream took 18 to 30% longer in two of three runs.

## What is left

A cluster that had already run three loads made 26 to 28 FUSE requests for each file, and a new one 23 to 24. It was about 15% slower. I did not
find the cause. The counts are from one node, and three consecutive light loads on four mounts showed no growth.

A node's profile is flat, and half of it is system calls. A file takes 23 to 25 FUSE requests, against 20 in 0.3.0. Nine are GETATTR, mostly for the
kernel's permission checks of directories. Removing those is the largest remaining step. A number of commits in flight that falls with the load
would gain 4 to 10% below saturation.
