Status: current.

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

These ran in rotation with the figures of [the manual](measurements-0.4.md). On one machine the main number did not change: the new path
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

## Second round

### Where the time goes

e4d441f and the floor (`-exact-times -prefetch`) on one quiet machine, one run each, with 0.3 to 0.7 cores of steal:

| | leasefs | Floor |
|---|---|---|
| Writer p50 / p99 at 9,000 files/s, ms | 18 / 45 | 10 / 22 |
| Node µs for each file at 8,000, under `perf` | 1,680 | 1,010 |
| Of that: user space | 610 | 150 |
| Replies, nearly all of it the interrupt that wakes the caller | 370 | 310 |
| Polls and sleeps | 190 | 150 |
| The store's socket; `/proc` and the caller's memory | 140; 120 | 110; 85 |

Ten of the 18 ms are the two commits, and 6 of those are spent in the leader. A wake-up costs its sender 14 µs, and the woken thread
waits 60 to 115 µs for a core, although 9 are idle.

### The slower, older cluster

A cluster that had run other loads made 11 GETATTR requests for each file instead of 8.6. Each run creates and removes a directory in the root, which had
doubled the root's quiet period to 16 s, so every path walk checked its permissions with a request. A user's project directory would behave the same.
256 such requests within a second now reset the period. My first version counted 1,024 requests in any time, which leased a lightly used directory 10 times in 30 changes.

### Attempts on the node

CPU time is from builds side by side in one cluster of 12 to 15 nodes on 8 cores. The builds that started later were up to 4% slower in either order, so smaller differences mean nothing.

| Attempt | Result | Kept |
|---|---|---|
| [Names cached for 4 s](kernel-caches.md#longer-timeouts-for-names) | 4.35 lookups for each file instead of 5.04, and 4.65 instead of 6.36 in an overloaded run. Node CPU +4% and -6% in the two orders | Yes |
| A flat histogram in place of the Prometheus client's | 1.5% of the profile before, 0.5% after | Yes |
| The heap in huge pages, again | +1% and +6% | No |
| A private copy of the program's text in huge pages | +7% and +8%. The page cache had already mapped it with huge pages | No |
| Prefetching the worker's stack and 128 lines of hot structures at each wake-up, switched every 37 ms | -1.5% and +0.5% of the time awake | No |
| The same for the 400 hottest lines of code | +2% | No |
| Answering on the loop's goroutine, which a runnable standby replaces if it blocks (commit 0396b78), switched every 37 ms | +1.0% of the time awake for each request, although the hand-off and the scheduler have 5% of the profile | No |
| The same without any pass through the scheduler after most requests that did not block | -0.8%, and a goroutine that such a request wakes can wait for 4 ms | No |
| No GETATTR for permission checks | The kernel refreshes a `stat` without a permission check only for invalid bits of `inval_mask`, and no request or notification sets a directory's mtime bit alone. `ls -l` asks for no other time | Not possible |
| No store read in a create's LOOKUP | ENOENT would be a guess. It is wrong if the kernel has dropped `O_CREAT` for lack of permission | Not built |

### The scheduler

Settings switched at random every 300 ms on 48 mounts, as in the first round. Change of files/s in percent, with a standard error of 1.4 and 1.8:

| Setting | 4 workers | 16 workers |
|---|---|---|
| Each node pinned to one of 24 cores, which leaves 8 without nodes | +14.5 | +16.4 |
| Nodes at nice -15, like the replicas | -20.3 | -22.0 |
| A time slice of 100 µs for the nodes | -2.4 | -2.7 |
| The same for the replicas | -2.1 | +1.1 |

Pinning is the largest gain that I found, and `up` does not use it: it only places processes that share one host.

The priority matters the other way on a user's machine, where jobs occupy every core. Four nodes at 400 files/s beside 8 busy loops on 8 cores, writer p50 / p99 in ms, two runs:

| Nodes | As built | With a sleep in place of the `sched_yield` in `procinfo` |
|---|---|---|
| Nice 0 | 97 / 475; 216 / 627 | 183 / 655; 129 / 553 |
| **Nice -15** | 12 / 36; 12 / 33 | 11 / 28; 12 / 37 |
| Also a time slice of 100 µs | 12 / 33; 12 / 29 | 11 / 37; 16 / 43 |
| `SCHED_FIFO` | 12 / 35; 10 / 42 | 11 / 28; 11 / 28 |

I had suspected the yield, and had hoped that the short slice alone would do; that did not even hold the rate. So `mount` runs at nice -15, and `up`,
whose nodes would displace the replicas, passes `--nice=0`.

### Beside 0.3.0, again

fd4ad95 in rotation with 0.3.0 and the floor, in the runs of [the manual](measurements-0.4.md). The host disturbed only the first cluster, with 1 to 6 cores of steal; all other runs had at most 0.8.

| Figure | 0.3.0 | fd4ad95 |
|---|---|---|
| Writer p99 in ms at 6,000 files/s | 24; 22; 17 | 39; 17; 17 |
| At 7,000 | | 88; 21; 16 |
| At 8,000 | 36; 41; 34 | 203; 20; 24 |
| At 10,000 | 98; 84; 76 | 4,112; 65; 40 |
| At 12,000 | | 5,571; 2,523; 590 |
| Saturated files/s | 9,648; 10,801; 11,337 | 7,154; 11,014; 12,609 |
| Node µs for each file | 1,360; 1,260; 1,212 | 1,800; 1,366; 1,206 |
| Replica µs | 525; 475; 454 | 451; 375; 331 |
| System calls: nodes, replicas (one second at about 11,700 files/s) | | 94, 10 |

The gain is in latency. At saturation a commit takes 4.7 ms instead of e4d441f's 8.0, but a file now has 2.5 transactions instead of 1.4, and the nodes use as much CPU time as those of 0.3.0.
