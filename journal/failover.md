Status: current.

# Failover of the store's leader

## Problem

An election took 0.3 to 0.6 s, but at high load the slowest call took several seconds, and a planned stop cost as much as a crash.

| Cause | Change |
|---|---|
| Each failed call probed the replicas under one mutex, and probed again if the route had not changed. With a paused leader a probe takes 300 ms | Calls share one search. In a test with 40 failed calls they had probed one after another for 4 s |
| A search asked each replica once. During the election it chose the cut-off leader again, for an attempt of 600 ms | It polls until a majority agrees on the term, at intervals from 10 to 50 ms |
| Calls to the old leader ran into their timeouts | They end 30 ms after the route has changed |
| A watch ended with its route, and recalls waited for the next periodic read | It continues on the new route |
| A client that had settled for a follower stayed there for the whole term | The leader's id in a response starts a search, at most every 2 s |
| Raft's timeout is random from 300 to 600 ms, and starts again after a split vote. Appends to one follower are deferred, so often only the other can win | Followers forget the leader after 300 ms, and campaign in the order of their ids, at 340 ms and then every 60 ms. Later campaigns are random |
| SIGTERM just closed the sockets | The leader transfers its role |

## The transfer

Raft's own transfer breaks the leader's lease, which rests on followers not voting for 280 ms. So the leader gives its lease up for the
rest of the term before it orders the campaign, and only the votes of that campaign skip the embargo. Before that, it serves for up to
56 ms without granting read leases, so that its successor need not delay its first write, and then finishes the entries in its log, so
that no outcome is unknown. Afterwards it forwards requests for 150 ms. A successor of 0.3.0 keeps its embargo, and an ordinary election follows.

## Results

The changes were measured together. All figures are the slowest call in ms. Both builds ran at the same time on one 32-core VM with a
load average of 115 to 250, where seconds without a fault had a p99 of up to 250 ms.

`bench publish --rate 400 --max-size 64KiB`, 4 mounts, 3 replicas on tmpfs. No call failed:

| Fault | Before | After |
|---|---|---|
| Leader killed | 432, 647, 614, 758 | 455, 467, 416, 418 |
| Leader paused | 766, 537, 610, 819 | 520, 582, 1,012, 496 |
| Leader cut off from all | 864, 532, 791, 836 | 635, 631, 516, 582 |
| SIGTERM of the leader | 512, 672, 541, 803 | 99, 416, 158, 71 |
| The same at 1,200 files/s and a load average near 90 | 737, 668 | 50, 76 |
| Follower paused; killed; cut off | 78; 71; 259 | 73; 51; 234 |

The p99 was back within 2 s of the fault's second. Further runs at 1,200 files/s were overloaded before the fault, and are left out: they
reached 3.8 s before and 2.7 s after.

The store's client alone, 24 callers, through proxies that delay clients and peers, 8 faults each:

| Fault | 4 ms round trip: before | After | 15 ms: before | After |
|---|---|---|---|---|
| None | 18-58 | 17-95 | 39-168 | 38-149 |
| Leader killed | 459-866 | 442-557 | 530-1,073 | 506-701 |
| Leader paused | 496-1,392 | 498-572 | 602-1,786 | 571-627 |
| Leader cut off from its peers | 456-1,216 | 455-590 | 569-1,402 | 582-716 |
| SIGTERM | 438-980 | 50-184 | 463-840 | 120-288 |
| Terms for the 32 faults | 32 | 32 | 36 | 32 |

A transfer takes several round trips in sequence, so at 15 ms it misses the target of 100 ms.

## Not changed

- The 300 ms of silence. Less would shorten the leader's lease, and depose a leader on a busy host.
- The client's first timeout of 400 ms. It now ends just after the election, and a shorter one would repeat commits on a store that is only slow.
- Node leases. An election renews them, and their replacement afterwards is in the background.

## The backlog after a transfer

On 48 machines at 10,500 files/s, the write p99 rose for 4 s after SIGTERM of the leader, and 0.15 lookups for each file missed their prefetch instead of 0.03. The leader
refuses read leases for 56 ms before it hands over. Nodes took that for a store without leases and stopped prefetching for 1 s, which halves a busy directory's rate.
The pause is now a quarter of the time that the refusals have lasted. At 14,000 files/s the p99 was then 222 and 170 ms in the transfer's second, against 60 to 75 in the
others. [Scaling](measurements-0.4.md#failures) has all runs.

## A replica that did not exit

One replica once ran for 15 s after SIGTERM, and no log was kept. It was not reproduced: 21,109 stops at random times under `store bench`, of one to three replicas at once,
with short checkpoint intervals, small caches and a short retained log, all ended within 2.5 s. Half ran on e4d441f. Unread backup and watch streams do not block an exit either,
which now has a test.
