Status: current.

# Fence storms

## Problem

With 500 mounts on 8 cores, two of seven clusters lost hundreds of leases under load, and one had not recovered after 8 minutes.
Load alone reproduces that rarely (0 of 2 further tries). Stopping half of the mounts for longer than the lease always causes a storm.

The code had five costs that grow with the square of the node count:

1. While any member was dead, every node listed and decoded all members with every heartbeat, on the heartbeat's goroutine.
2. Every node repeated each fence that was not recorded within 2.5 to 3.5 s. The first cost made fences that slow.
3. Joins raced for the next incarnation id with a backoff of at most 64 ms, less than one attempt takes under load.
4. Each join checked every peer twice.
5. Each heartbeat counted all members twice, and each node with deletes listed all horizons four times a second.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Each node fences its successors in a ring | Spreads concurrent preemptions over many hosts, which disturbs a SCSI disk (fencing.md) |
| Only the three oldest nodes fence | Nobody fences if those three have a broken agent or no path to the disk |
| The fencer holds a key with a lease | A fencer that hangs in its fence keeps renewing it. A stopped one delays the fence by a further 5 s, past the limit of 10 s |
| The oldest node fences. Others sample, and must win a takeover in the member record | Chosen |

A takeover needs no lease: a node that saw count n, waited, and is the first to store n+1 starts one fence. The count is a new JSON
field, which 0.2.0 ignores. Safety does not depend on any of this, because concurrent fences were already correct.

The three oldest nodes check most often, so they would win nearly every takeover, also when their fences fail. Hence a node
sits out for a minute after a failed one.

## Results

One VM with 8 cores, 500 mounts, three replicas; 19fdb53 and 33abcec alternately, three times. 250 mounts were stopped until all were
fenced, and for 12 s at least; first idle, then under `bench publish --workers 1`. Times and counts are from the nodes' logs.

| | Old, idle | New, idle | Old, load | New, load |
|---|---|---|---|---|
| 250 members fenced after, s | 15.6, 12.0, 12.5 | 7.5, 7.5, 7.5 | 26.9, 47.5, 14.0 | 8.2, 7.9, 7.6 |
| Fences | 18,856; 6,311; 15,758 | 250 each | 21,153; 29,211; 19,743 | 250 each |
| Rejoined after SIGCONT, s | 16.8, 4.5, 4.7 | 6.2, 5.6, 5.1 | 23.4, 27.6, 22.0 | 14.6, 9.5, 14.0 |
| Joins beyond those 250 | 0 | 0 | 137, 234, 1 | 0 |
| CPU of nodes and replicas, s | 227, 104, 109 | 67, 66, 63 | 373, 569, 258 | 150, 114, 145 |
| Files/s over the 30 s | | | 0, timed out, 16 | 220, 180, 162 |

The changes by themselves:

- Takeovers: with 50 dead and 50 live members and a fence that takes 30 s, the unit test counts 2,500 fences before, and allows 300 now.
- The backoff of joins: 200 simultaneous joins at 10 ms a request took 55 requests each, and now under 40. It is slower when nothing
  is overloaded: after a stop of all 500 mounts, they were back after 7.6 s instead of 5.3 (one run each).
- Not counting members in the heartbeat: the idle leader fell only from 1.35-1.39 cores to 1.23-1.24. The guess that the 1.25 million
  keys a second were its cost was wrong; the 4,900 requests are. The three oldest nodes now make 2.5 more requests a second.
- Spacing the horizon listings: in `test/scale` with 500 nodes, the bytes received for each file fell from 707 to 532. Up to 50 nodes it changes nothing.

## Found on the way

- The added requests shifted the dropped replies in `TestMemberSurvivesRevocationByAFormerLeader`, which then failed about one run in four.
  A heartbeat retried with ever longer timeouts, so after an outage one lost reply hid the new term for seconds. It now ends after the validity
  window, past which its reply is useless. The unchanged test then passed 400 runs.
- `TestCorruptedBlockGivesEIO` failed once: a read had joined a readahead in flight, and got the error of another chunk in that segment.
  It now reads its own chunks again.
- Reads of 30 s with 500 mounts looked like starvation in a node. A goroutine dump of the load generator, which gets 0.3 cores there, had over
  300 of its 500 workers waiting for its buffer mutex or in allocations. Allocating outside that mutex changed nothing, and was not kept.
