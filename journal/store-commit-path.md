Status: current.

# The path of a small commit

**Problem.** Under `bench publish` the three replicas used about 1 ms of CPU for each file, and one client's
commit took 1.0 ms where the disk needs 0.15 ms. The cause is the one in [wake-ups.md](wake-ups.md): a commit
passed through 9 goroutines in turn (reader, sender, follower's reader, appender and sender, leader's reader,
applier, flusher, and the leader's appender beside them), and a follower switched context 11 times for each entry.

All figures are from an otherwise idle 8-core VM whose speed drifted by 40% within minutes. Small differences
were therefore measured inside one process, which switched variants every 100 ms.

## What a commit costs now

| Step | Thread wake-ups | System calls |
|---|---|---|
| The leader reads the request and sends the entry | 2 (poller, and the runtime's spinning thread) | epoll, 2 reads, 1 write |
| The leader writes its log, in parallel | 2 (write, flush) | 1 pwrite |
| One follower reads, writes its log and answers | 3 | read, pwrite, write |
| The leader reads the answer, applies and responds | 2 | read, write |

The disk has no FUA, so a log write is a write and a flush: 150 µs alone, and 265 µs when two replicas share the
disk. The floor for one client is that write, a round trip between replicas (about 100 µs) and the client's own
round trip (230 µs with grpc-go): 0.6 ms.

## Changes

`store bench --clients 1 --batch 1 --retention 0 --reads 1`, one run each, cumulative:

| Step | Write p50, ms | CPU of all replicas per write and read, ms | Follower switches per entry |
|---|---|---|---|
| Before | 1.02 | 1.9 | 11 |
| Whoever has a message sends it; a follower's reader writes the log; the leader's reader applies; followers apply once per tick; no appender wake-up for a commit index | 0.90 | 1.5 | 8.4 |
| The reader of appends blocks in read(2), outside the poller | 0.87 | 1.0 | 3.9 |
| The follower that the quorum does not need gets its entries every 4 ms | 0.76 | 0.8 | 3.8 and 1.4 |

Under `bench publish --rate 1500` with 12 mounts, three alternating runs, the two followers fell from 1.02 to 0.44
cores. The leader stayed at 1.5, since client calls dominate it.

- **Two connections for each peer.** A reader that waits for its disk would also delay heartbeats, so a stall of a
  shared disk would have ended the leader's lease. Heartbeats and votes have their own connection.
- **A blocked reader yields every 6 ms.** Otherwise the runtime takes its processor after 10 ms, and each such retake
  makes the monitor thread poll at 20 µs again. This is from the runtime's source and was not measured alone.
- **Deferring the third replica** gives up the faster of two followers: if the chosen one stalls, a commit waits
  up to 4 ms. The follower with the highest match index is chosen, so a slow one loses the role at once.

Variants of the leader, switched within one process. Mean write latency in the leader, and its cores:

| Variant | `bench publish --rate 2600`, four periods | One client, two periods | Kept |
|---|---|---|---|
| One uncommitted entry | 1,253 µs, 1.64 | 540 µs | |
| The next entry starts when the leader's log write ends | 1,117 µs, 1.74 | 545 µs | Yes |
| Two uncommitted entries at any time | 1,224 µs, 1.76 | 528 µs | No: the second queues behind the first at the disk |
| Yield after an inline apply, so that the same thread sends the responses | 1,262 µs, 1.65 | 495 µs | Yes |
| No deferral of the third replica | 1,229 µs, 1.68, and 0.18 more in the followers | 575 µs | No |
| A 100 µs scheduler slice (`sched_setattr`), for wake-up preemption | 1,262 µs, 1.74 | 554 µs | No |

## Pacing entries

The next entry starts as soon as the last log write ends, so two logs keep the shared disk busy at any load.
With at least 1.2 ms between entries, on 32 cores with 48 mounts at 7,000 files/s (three alternating runs, both variants on
the [epoll loop](store-request-path.md#an-own-epoll-loop) with 3 threads):

| | Unpaced | Paced |
|---|---|---|
| Synced log writes of all replicas per file | 0.30, 0.36, 0.38 | 0.22, 0.23, 0.24 |
| CPU of all replicas, µs per file | 582, 601, 616 | 554, 576, 570 |
| Mean commit in the leader, ms | 3.5, 2.9, 2.5 | 3.7, 3.3, 2.6 |
| Writer p99, ms | 44, 37, 28 | 45, 34, 23 |
| Reader p99, ms | 24, 19, 12 | 23, 16, 10 |
| Saturated files/s | 9,220, 10,420, 10,850 | 9,730, 10,370, 10,530 |

The paced variant ran second in each pair, which may favor it. 1.5 ms gave the same. Pacing would double a single
client's commit, so commit 2124769 paced only above 12,000 requests/s. That still cost `store bench --clients 48 --batch 1
--retention 0 --reads 0` on 8 cores: 15,200, 15,500 and 15,100 files/s against 15,500, 20,900 and 18,700. Appenders with
`fsync` are such a closed loop, and the gain was near the noise, so commit ebe81df removes it.

## Futex waits and time slices

A goroutine hand-off wakes two threads, and the first sleeps once more before it steals the goroutine. `runtime.Gosched` wakes one.

| Change | CPU of all replicas for each file, µs: before | After |
|---|---|---|
| A busy appender or applier waits on a futex; readers renew their time slice with the runtime's `goyield`; no yield after apply; the third replica gets its entries every 8 ms, without a timer. Not measured apart | 1,481; 1,485 | 1,340; 1,320 |
| The same change under 48 saturated mounts, on a quiet machine | 421; 380; 352 | 374; 359; 354 |
| The event loops' epoll descriptors leave the runtime's poller, where each request woke an idle thread | 1,314; 1,250 | 1,221; 1,122 |
| One search for a delete, in place of two or three | Not measured alone | |

The first and third rows are from two clusters of 5 mounts at 1,000 files/s, side by side on a loaded machine. At saturation the
first change is within the noise, because a leader then writes only about 900 entries a second.

Two ideas were rejected on paper. An event loop could start the log write with AIO, but `io_submit` can wait for the file system's journal
to update the file's time. Timer slack for the runtime's monitor thread would end its polling, but also delay the release of processors that wait for cold keys.

## What is left

48 saturated mounts on 32 cores, three alternating runs on a disturbed host. The gain includes the frame protocol and the nodes' fewer key writes:

| All replicas, for each file | 0.3.0 | b309a33 |
|---|---|---|
| CPU, µs | 829; 687; 666 | 316; 289; 322 |
| System calls | 35.8; 35.4; 36.0 | 6.0; 6.0; 6.3 |
| Context switches | 4.6; 4.3; 4.4 | 1.5; 1.5; 1.6 |
| Files/s | 5,010; 5,990; 6,200 | 8,220; 9,550; 8,510 |

The profile of all three replicas under 48 saturated mounts, at 354 µs for each file, before the last two changes above:

| Part | Share |
|---|---|
| Apply, of which tree searches are half | 31% |
| Reads and writes of client sockets | 21% |
| Parsing requests, answering reads and tracking read leases | 14% |
| The Go scheduler | 9% |
| Log writes | 5% |
| Peer connections | 6% |

The floor applies one hash table operation for each request. This store evaluates about 2 KB of guards and writes for each file, on each
replica. Followers could skip the guards only if the leader sent them its outcomes, which was not built.
