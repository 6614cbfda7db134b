Status: built, for 128 connections or more. Smaller clusters keep [the earlier pacing](../pacing.md).

# One packet for each node and interval

## Problem

On 485 separate machines (ec2fb1b0) one group served about 1,100 files/s, and 380 with more threads, while the nodes were 85% idle. The leader received 37,000 packets/s, and its network is healthy below about 17,000.
Its queue held everything: a heartbeat between replicas took 170 to 300 ms, and retries and elections added load.

- An idle node sent 24 request packets/s. Lease calls used gRPC, which the leader neither counted nor paced.
- The interval ended at 16 ms, and 35 of a loaded node's 40 reads/s bypassed it.
- A read lease counted from the call, so the wait in the node's queue used it up. Each later request of an open then took a read of its own.
- A leader that is elected in an overload takes its first round trip for the minimum, and so sees no queue.

## Decision

| Change | Alternative |
|---|---|
| Beyond 16 ms the interval is *strict*: each attempt of each request waits for the node's timer, in `Client.retry` | A gate in the connection would send requests that were built an interval earlier, with fewer operations and older leases |
| The limit is 1/3 ms for each connection, up to 200 ms. A round trip of 40 ms counts as a queue whatever the minimum | A fixed interval for each member would slow a LAN that needs none |
| A node lowers a strict interval slowly, and keeps it through errors | The new leader could inherit it, which needs a message between replicas |
| The leader holds a response for up to 12 ms while its connection has another call | Without the hold a commit's response takes a second packet. A longer one uses up read leases |
| Renewals and ages of leases are frames | |
| A read lease counts from the start of its request. At most 250 ms of the queue are added, because the delay of a subscription derives from it | |
| From 128 members, polls with the same interval start together, and the probes of an election are up to 140 ms apart | Longer intervals would change the validity, the detection of silence and the overshoot of quotas |

A token bucket would let a serial program send a few requests at once. It was not built, because a loaded node's polls keep the bucket empty.

## Measurements

Real mounts on loopback, on four cores of a loaded machine, with the interval or the alignment forced by a patch. Each figure is one run, in packets/s for each node as the leader sees them.

| Idle node | Requests | With acknowledgements | Sent |
|---|---|---|---|
| Before | 24 | 33 | 27 |
| Lease frames | 19 | 30 | 22 |
| And aligned polls | 8 | 17 | 16 |
| And a strict interval of 61 ms | 7 | 14 | 7 |

At 61 ms, `bench publish --workers 8` sent 15 request packets/s and published 17 files/s on each of 8 mounts. A write took 184 ms and a read 50 ms.

Then each replica ran in a network namespace behind `tc tbf mpu 4000`, which limits packets. One process joined as many members without FUSE. Each had four workers that look up, create, read elsewhere and delete an empty file.

| Members; limit | Version | Files/s | Median file, ms | The leader's queue |
|---|---|---|---|---|
| 485; 20,000 | 2e34912d | 1,000 to 2,000 | 1,000 to 1,400 | Up to 843 packets |
| 485; 20,000 | Strict, at 40 to 80 ms | 2,100 to 4,200 | 450 to 950 | Mostly empty |
| 300; 9,000 | Strict, at 55 to 100 ms | 1,200 to 2,000, and 626 across the leader's death | 600 to 950 | Up to 996 packets |

That process shared the four cores with the replicas, so these rows are also limited by CPU. The changes were not timed apart.

On the 485 machines, 726a354b then saturated at 20,955 files/s with an interval of 53 ms, in one run. That run had 24 threads on each node, and other changes lie between the two.

## Open

- Under a strict interval each serial round trip takes one interval. An append to an existing file took 1.3 s at 61 ms, and 256 serial `mkdir` calls did not finish in 100 s at 199 ms.
- A member learns the member count at its join and at its checks, so one of the first 128 aligns its polls up to a minute late.
- Requests share a packet only while the node runs on one processor. Otherwise the leader asks for a longer interval.
