Status: built. A disk outage evicts no member for two minutes, and none at all while its waiters cannot write either. An NBD session outlives its TCP connections.

# Disk outages

## Problem

With the disk stalled for 45 s under four nodes, and one `chmod` of each node's open file from another node, all 20 unrelated writers failed. Each holder missed the
30 s deadline of its recall and was evicted. That helped nobody: the fence had to drain the same stalled writes.

The NBD client had no deadline. A silent server hung reads for over 200 s while `/health` returned 200, and one lost TCP connection ended the incarnation.

## Evictions

| Option | Result |
|---|---|
| A longer deadline | Not built. It delays the eviction of every hung node, and the next stall is longer |
| The holder extends its recalls while its disk requests stall or fail | Alone, and without a bound, one node with a dead path blocks a file for ever |
| The waiter writes the probe block before an eviction, and evicts nobody if that fails | Alone, it misses a stall of one stripe or path, and an outage that ends just before the deadline |
| Both, with a bound of two minutes for the holder | Chosen. An outage that is too long for the holder contains a deadline, at which the waiter notices it. After a failed probe the holder gets one more period |

The price: a holder that alone has lost its disk keeps its locks for up to three minutes, where it kept them for 30 s.

## NBD

| Option | Result |
|---|---|
| Fail a request at its deadline | Not built. A failed write can still land, so its blocks would need a fence before their reuse |
| Reconnect like a new client, and switch the node on again | Not built. A paused process would undo its own fence |
| Number the writes, and have the server drop old ones | Not built. The server would have to order requests that now run in any order |
| Resume a session | Chosen |

The client sends a random session id and an attempt number in a private option after the TLS handshake. The server resumes only the export's latest session, and
not after its node was switched off. It first kills and reaps the previous connection's `nbdkit`. The client then sends all unanswered requests again. A write returns only with a
reply or with the end of its session, which is followed by a fence as before. None of this depends on the number or the order of the requests in flight.

A session also [outlasts a restart of its server](nbd-restart.md).

A link ends after 10 s without a reply. That doubles up to 40 s, because each new link discards the work of a slow disk. A read that is 60 s old fails when there is no link, and
the node repeats it once. A write never times out, because that would turn a long stall into a fence of all nodes.

## Results

Four nodes and three replicas on four cores, with NBD:

| Run | Result |
|---|---|
| The stall with recalls, from above | 0 of 20 writers failed, no rejoin, no mark |
| 45 s stall under 6,803 checked operations and 85 pipeline jobs | No error, rejoin or mark. The slowest call took 45.1 s |
| 5 s of `EIO` under 6,568 operations and 85 jobs | The same. The slowest call took 5.4 s |

If the server leaves the previous `nbdkit` running, `TestWriteOfAnAbandonedLinkDoesNotLandAfterALaterWrite` finds the old bytes on the disk.

## What remains

- A disk whose every request takes over 40 s makes no progress through NBD.
- The recall of a children lock or time lease cannot be extended, so only the waiter's probe protects its holder. Its release writes no data.
