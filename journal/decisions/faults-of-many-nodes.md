Status: built. The death of a quarter of the nodes no longer delays a call that needs none of them. If the leader dies with them, a change of an existing file still waits for their leases.

# What a fault costs in a large cluster

## Problem

[With 500 mounts on one machine](../measurements-0.6.md#500-mounts-on-one-machine), the death of 125 stalled calls for 4 s, and that of the leader with them for minutes (E61).
No profile existed. `TestCostOfAFault` in `test/scale` now runs the probes of `nodescale` on simulated nodes, behind a leader that spends 25 µs on a request and 10 ns on a byte, and counts each node's requests by key class.

## Causes

N is the number of nodes, D that of the dead ones, and W that of the waiting calls.

| Work | Grew as | Now |
|---|---|---|
| After 8 s each writer left the [shared round](shared-rounds.md) and notified all members. A slow round thus started N times its own work | W × N | No writer times out. A round without an acknowledgement for 8 s ends with its stalled members, if all of them are alive, and writers notify only those |
| Each node beside a silent member listed all members every 400 ms, for the whole grace. In an overload all leases look old | D × N | It reads pages, from 4 members |
| A wait read each silent blocker's keys and lease age every 50 ms | W × D | It needs all blockers, so it stops at the first lease that is too recent. It polls less often with more than 16 |
| After an election each node listed all horizons twice a second, until the dead were fenced | N² | It reads only the lowest one until that changes |
| Writers polled the round every 25 ms, and each listed all members first | W, W × N | After a quarter of the time waited; 64 members |
| A change after a read listed all members, and notified the reader's whole group of N/63. **That was the stall of 4 s:** a group had dead nodes | W × N | A read names its member, and the store reports up to 32 members |
| At each lapse of its node's validity, a watchdog searched the descriptors of all processes, and no search ended early | N² on one host | See below |
| A request timed out after 400 ms, whatever the latency | 2 to 3 times the load | See below |

## The two loops that kept an overload alive

With the first six fixed, 500 real mounts still collapsed after the leader's death alone, on a slower VM that the probes had already overloaded: 10,456 runnable threads and 64% system time, most of it in the watchdogs.
My guess had been that the store's traffic was the only cause. The simulation has no watchdog, and `nodescale` counted only nodes and replicas.

**The watchdog.** A search now ends with its lapse. The search for ACLs is skipped until the kernel has read one, and that for a size starts at the file's opener. On 24 mounts with one open file each, beside 1,000 to 1,300 processes,
a store paused for 4.5 s cost each watchdog 625, 660 and 461 ms of CPU before, and 15, 15 and 17 after. 500 of the former are 9 s of 32 cores, which causes the next lapse.
A mount whose users are not the owners of its directories has read an ACL, and still makes one search in each lapse. Listing the inodes with cached ACLs in the shared state would avoid that, and was not built.

**The timeout.** Each timeout discards the answer, repeats the request on a new connection, and probes all replicas. At a latency of 700 ms no heartbeat arrived in time.
The first timeout is now three times the latest slow answer, from 400 ms to 1.5 s, for 3 s. The cost: a leader that is paused just after a slow answer is noticed up to 1.1 s later.

## Measurements

`go test ./test/scale -v -run CostOfAFault -fault-nodes N`, one run each. A cell has the requests and KiB of each surviving node in 12 s, and the longest append with a reader.

| Fault | Nodes | Before | After |
|---|---|---|---|
| None | 80 | 454; 172; 39 ms | 449; 158; 39 ms |
| The leader | 80 | 522; 213; 0.8 s | 524; 204; 0.8 s |
| A silent quarter | 80 | 581; 351; 4.4 s | 511; 193; 39 ms |
| The same beside directory renames | 80 | 783; 367; 4.7 s | 562; 244; 39 ms |
| The leader and a silent quarter | 80 | 743; 340; 5.3 s | 526; 207; 5.5 s |
| The leader, and a node that cannot commit | 80 | 1,069; 343; 13 s | 492; 141; 13 s |
| None | 500 | 446; 250; 56 ms | 412; 160; 40 ms |
| A silent quarter | 500 | 522; 884; 5.6 s | 472; 382; 40 ms |
| The leader and a silent quarter | 500 | 509; 1,172; 7.9 s | 471; 310; 6.0 s |

These are the first six changes together. By key class, the fifth removes most `read:=` requests, the second most bytes of `read:M`, and the third most lease ages beside renames.

With 500 nodes both faults still exceeded the test's bound on bytes, because each heartbeat listed the silent members (221 of 382 KiB). While that list is long and unchanged, most heartbeats now only count it.
That took the silent quarter to 239 KiB, within the bound; the double fault was not measured again. The simulated leader's longest queue fell from 172 to 6 ms, and the longest publication beside the double fault from 2.4 to 0.8 s.

## Fencers that were fenced

On 485 machines with one core each (726a354b), three live nodes were fenced after the double fault. At least two had started an agent for many of the 121 dead at once, and then missed their heartbeats.
Four restarted nodes were switched off just after their join, probably by those agents, and their `mount` exited.

- A node now starts at most four such fences for each CPU within 3 s. A fence that takes longer frees its slot, so that a slow power switch or a hung agent does not block the others. One that has waited first checks whether another node has recorded it.
  The cost: with one CPU and an agent that takes over 3 s, 121 fences start within 90 s, unless other nodes take them over.
- A lower priority for agents was not built. On a busy host it would starve the fence for which other nodes wait.
- A mount whose incarnation ends before it serves tries three times.

Only unit tests cover these two changes. No large run has followed them.

## Open

- After the leader's death nobody knows which files a dead node had open, so an append waits 4 to 6 s for its lease. Only a replicated history of read leases would change that.
- The watchdog's changes were measured on 24 mounts, and not again on 500.
