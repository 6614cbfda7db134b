Status: built. On separate machines the changes were measured only together, in one run.

# A commit on a network

**Problem.** On 48 machines with an idle round trip of 2 ms, a commit of 0.5.0 averaged 8.6 ms. No metric said where the rest went.

## Where the time goes

Five histograms now divide it: `leasefs_store_commit_wait_seconds` and `read_wait` on a node, and `entry_wait`, `replication` and `heartbeat_round_trip` on the leader.
Means in ms, one run each. The first column has four mounts and three replicas on four cores, behind a TCP proxy that delays each direction by 0.9 ms. The others are of commit 42957d4e.

| | Proxy, 100 files/s | 48 machines, 1,000 files/s | 48 machines, saturated at 7,700 |
|---|---|---|---|
| Wait in the node before a commit | 0.44 | 1.33 | 4.87 |
| The commit | 4.94 | 6.54 | 18.31 |
| Of which in the leader | 2.75 | 3.66 | 9.80 |
| Wait of an entry's first write | 0.06 | 0.53 | 1.91 |
| Replication | 2.61 | 2.92 | 6.72 |
| The leader's log write, beside it | 0.38 | 0.75 | 1.97 |
| A read; its wait, if it is queued | 2.18 | 2.78; 2.53 | 7.96; 4.35 |

The floor is two round trips and one log write: 4.74 ms in the first column, so the store adds 0.2. Appends were already pipelined, the leader's write already
overlapped them, and execution is hidden. What grows under load is the round trip itself, and the waits in the node. On one machine the same floor, with wake-ups in place of
round trips, is [0.6 ms](../store-commit-path.md#what-a-commit-costs-now); nothing here changes it.

## The leader's host

In that saturated run, `/proc/stat` of the replicas counted these ticks:

| | Busy | Steal | Log write, ms |
|---|---|---|---|
| Leader | 2,062 | 1,995 | 1.97 |
| Followers | 572; 369 | 124; 8 | 0.76; 0.48 |

Its reads and its heartbeats both took 7 to 8 ms, at only 16,000 requests/s. The [handover of a slow leader](slow-machines.md) needs stalls of 50 ms, and did not start.
A leader now also hands over after three seconds in each of which steal is a quarter of busy plus steal time, and a quarter of a core. The successor must have had at most a tenth.
Replicas that share a machine read the same counters, so they do not hand over. A follower has less load, and may turn out no better; the demotion period of two minutes bounds the transfers.
The steal moves: at 1,000 files/s, a minute later, a follower had the most. Only the decision has tests, because a test cannot cause steal time. That rule is [replaced](leader-choice.md).

## Requests in flight

A node divided 8 ms by its read latency for the number of reads in flight, and 24 ms by its commit latency for [its lanes](../commit-lanes.md). From reads of 8 ms it kept one of each.
Those rules are older than [pacing](../pacing.md), and probably held the leader near its threshold of 8,000 packets/s: the interval was 0 and 1.75 ms at the two samples, and requests waited for a whole
earlier request instead. Even at 1,000 files/s they waited 1.3 and 2.5 ms. A node now has 4 lanes and 16 reads, and only the leader limits its packets.

Two mounts at 300 files/s behind a round trip of 8 ms, overloaded. Other programs disturbed nine of twelve alternating runs, in which disk reads took 40 ms or more in place of 9. The other three:

| | Wait before a commit, ms | Queued reads/s; their wait | Packets/s to the leader | Files/s |
|---|---|---|---|---|
| By latency | 9.4; 8.9 | 465; 6.3 and 507; 5.4 | 251; 254 | 130; 135 |
| Fixed | 2.6 | 23; 0.5 | 696 | 179 |

Loopback is never paced, so that is the gain without the cost of the packets. If the round trip on separate machines rises by more than the waits fall, revert 31c6ae37.

## Packets between replicas

`ss -ti` showed more packets at the leader for replication than for all clients: 7,500 against 6,100 a second, with four mounts at 900 files/s. Each connection carried one direction, so TCP acknowledged every message by itself.
`store bench --batch 1 --reads 0` with 48 clients behind the proxy:

| Variant | The leader's packets for each entry, heartbeats included |
|---|---|
| A connection for each direction | 8.1; 8.0 |
| `TCP_QUICKACK` off before each read (commit 42957d4e). Linux still acknowledges every second segment | 6.2 |
| **Responses return on the connection of the appends** | 4.7 |

The proxy does not charge for acknowledgements, so no gain in latency was measured. The dialing replica checks the other's member ID and epoch as it does for an accepted connection.
A rolling upgrade from 0.5.0 passed, with each version leading the other.

## Packets from a node

**Removed after a run on 48 machines; ccdd216b has the code.** The leader received 11,500 packets/s in place of 16,000, but sent as many as before, and its interval stayed at 5 ms. The rate showed no gain.
Those were different VMs, one run each. A change in how every reply is read, which tests on loopback never reach, needs a measured gain.

A paced node's read and commit already share a packet. But their responses arrive apart, and `tcp_cleanup_rbuf` acknowledges at once when a read empties the socket after two short segments.
While the leader asks for an interval, the node now peeks at its input and leaves the last byte in the socket, so that the acknowledgement goes with the next request.
That had been rejected for fear of a 40 ms wait under a small congestion window. The next request, or else the leader's loss probe, comes sooner.

Two mounts on four loaded cores, behind a TUN device that delays each packet by 1.3 ms, with a forced interval. Alternating runs, without and then with the change:

| Load | Packets/s from a node | Of which without data | Writer p50, ms | Retransmissions in a run |
|---|---|---|---|---|
| 6.5 ms, 400 files/s, BBR | 320, 213; 319, 214; 331, 207 | 133, 12; 130, 10; 132, 11 | 30.2, 31.1; 30.8, 31.5; 33.8, 33.5 | 2, 13; 0, 13; 1, 10 |
| 16 ms, 60 files/s | 187, 125 | 64, 8 | 49.2, 50.2 | 1, 24 |
| 6.5 ms, 300 files/s, CUBIC, an MTU of 1,500 and 1% loss | 435, 334 | 121, 25 | 36.1, 39.4 | 233, 262 |

This link does not charge for packets, so the table has the cost and not the gain, which is a shorter interval. The further retransmissions are loss probes.
The first version stalled a TLS connection after a large response. With a nearly closed window, epoll reports the kept byte, and TLS took the wrapped `EAGAIN` of the next peek for a permanent error.

S2 would shrink a node's requests from 2 KB for each file to 0.8. That was not built: it needs a new version of the frames, and saves packets only with a small MTU.

## On 48 machines

Commit 299af43d, one run of each load, with 45 of 48 reports and without the nodes' metrics. It also has other changes than these. The leader handed over twice, in 6 and 27 ms.

| | Files/s | Heartbeat round trip, ms | Replication | Write in the leader | Send interval |
|---|---|---|---|---|---|
| Saturated | 12,514 | 3.25 | 4.10 | 5.22 | 6.5; 7.75 |
| 15,000 offered beside 1.9 GB/s, overloaded | 8,396 | 4.67 | 5.04 | 6.80 | 6.75; 4.75 |

b0b4955 gave 7,959 and 6,511 on the same VMs, with steal time on its leader. The reads lengthen the round trip between replicas by 44%, although no replica sends or receives them.
So part of their cost is in the network or the hosts, where no order of replies helps. The rest is not located: that needs the nodes' `leasefs_disk_*` and wait histograms, and a control in which other VMs make the reads.

## Tried or rejected

| Idea | Result |
|---|---|
| Send the next entry while the leader still writes the last one, five times in a round trip (commit 05c54094) | With log writes of 2.1 ms on all replicas, the entry's wait fell from 1.77 to 0.93 ms and replication rose from 6.80 to 7.40: a write took 8.17 and 8.27, with 1.8 times the entries. Two more pairs were disturbed. It could gain only where the leader's disk is the slowest |
| Concurrent log writes on a follower | Not built. Two synced writes to these disks take 1.6 times as long as one, and recovery could no longer tell a torn write from damage |
| No wait for any commit under a directory's lock | Not built. [With one waiter in place of two](../pacing.md#the-network-has-a-knee) it cost 17% more commits and gained nothing |
| A follower confirms the commit to the node, which saves one of four hops | Not built. The leader would have to hold every read until it has applied all that a client may know, and nodes compare revisions across clients. It is the only large gain left in the protocol: at most half a round trip, and [4% on a slow host](store-side-of-the-peak.md#a-follower-that-confirms-the-commit) |
