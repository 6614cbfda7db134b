Status: superseded by [a fixed count](decisions/network-commit.md#requests-in-flight).

# The number of commits in flight

## Problem

A node had two ordinary lanes. At 9,000 files/s on 48 mounts, each of a writer's two commits waited 0.9 ms for one. More lanes
make smaller batches, which had [cost 4% at saturation](tuning.md).

## Fixed numbers

All nodes drew their settings anew every 250 ms during `bench publish` on 48 mounts and 32 cores. A regression over 95 intervals, with the steal time as a term, gave
these changes in percent against two lanes:

| Load | Figure | 3 lanes | 4 | 6 | Standard error |
|---|---|---|---|---|---|
| 4 workers | Files/s | +3.5 | +5.3 | +3.3 | 1.6 |
| 4 workers | Writer's median | -5.1 | -7.3 | -6.5 | 1.5 |
| 8,000 files/s | Writer's median; p99 | -5; -5 | -5; 0 | -1; +1 | 3.6; 4.8 |
| 9,000 files/s | The same | -10; -10 | -7; -13 | -15; -19 | 6; 12 |
| 16 workers | Files/s | -2.2 | -0.4 | +0.1 | 2.7 |

A run at 7,000 files/s had 3 cores of steal, and showed nothing. Neither 16 reads in flight at any latency nor the removal of expedited commits had a measurable effect.

## Under a limit on transactions

There, more lanes only move the wait into the leader, where operations can no longer share a batch. 6 mounts on 8 cores with `--max-txn-rate 2500`.
Each cell has three runs that alternated with the three of two fixed lanes in parentheses.

| Lanes, from 2 to 4 | Writer's median in ms | Saturated files/s |
|---|---|---|
| 24 ms divided by the commit latency | At 1,000 files/s: 17.7; 17.3; 17.5 (12.3; 12.5; 12.2) | 2,410; 2,360; 2,340 (2,450; 2,550; 2,630) |
| 12 ms divided by it | At 1,000: 13.1; 13.1; 12.7 (11.8; 11.9; 12.0) | 2,470; 2,710; 2,800 (2,800; 2,440; 2,500) |
| **24 ms, and a throttled write raises the [send interval](pacing.md)** | At 800: 5.6; 6.3; 4.9 (6.7; 6.4; 7.3). At 1,400: 11.9; 11.0; 10.3 (16.3; 15.0; 15.4) | 3,310; 3,330; 3,660 (2,640; 3,040; 2,540) |

A node cannot tell the limit from a busy processor by its latencies, so the leader has to say it. Just at the limit, at 800 files/s, the p99 is worse:
23; 24; 20 ms against 21; 20; 19.

48 mounts on 32 cores with `--max-txn-rate 20000`, alternating runs of 4 s. The first pair had about one core of steal.

| | Two lanes | Chosen |
|---|---|---|
| Writer's median at 9,000 files/s, ms | 19.8; 18.8; 17.4 | 21.8; 16.6; 14.7 |
| Its p99 | 55; 48; 41 | 60; 40; 33 |
| Files/s with 16 workers | 11,260; 11,800; 12,050 | 10,570; 12,180; 12,940 |
