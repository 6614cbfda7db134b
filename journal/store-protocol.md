Status: current.

# The protocol between a node and the bundled store

## Problem

A published file takes about 3.6 reads and 2.8 commits. In 0.3.0 each call had an HTTP/2 connection to itself, so no two calls
shared a system call. The leader ran a reader and a flusher goroutine for each connection, and made a second `read` that
found nothing. [wake-ups.md](wake-ups.md) had chosen HTTP/2 because the same client talks to etcd, and
[store-request-path.md](store-request-path.md) had dropped an own epoll loop. Both were judged with one call for each system call.

## Design

Package `store/frame` puts all of a node's transactions on one connection, which an event loop reads on each side.

| Question | Choice | Why |
|---|---|---|
| Payload | etcd's protobuf | It is also the log's format, and is already decoded in place: 1.7% of the replicas' profile on the leader's loop, and 1.6% of a node's for encoding commits and decoding. A second format would gain at most that |
| Negotiation | Build metadata in the version of Status | A node already asks for it. Sending the preface blindly would log an error in etcd and in 0.3.0 |
| Large messages | Fragments of 64 KiB, each queued when the socket has taken the previous one, with `TCP_NOTSENT_LOWAT` | A second connection for large results would not do, because the size of a listing is unknown beforehand |
| Timeouts | One timer at the earliest deadline | A deadline 400 ms ahead almost never precedes the armed one |
| After a timeout | The connection takes no new call, and closes after its last one | Closing it at once would fail a long listing with each short call. Keeping it would leave retries behind TCP's backoff. No id is reused, so there is no cancel message |
| TLS | `crypto/tls` on a socket that returns `EAGAIN` and buffers its writes | It resumes a partial record after a temporary error, so TLS needs no goroutine either |
| Lease renewals, the recall watch | Stay on gRPC | Renewals were 0.1% of a node's profile, and the watch had 8 events in 2,143 files |

## Results

48 mounts, 32 quiet cores, all files on tmpfs, `bench publish` for 5 s, three runs in rotation. The first run of the first two rows had
the most steal time. All rows are one build; the first has the frame protocol switched off.

| Saturated | Files/s | Replicas: µs for each file | Their system calls | Nodes: µs |
|---|---|---|---|---|
| gRPC | 8,710; 10,800; 11,740 | 593; 444; 436 | 19.8; 18.4; 18.6 | 1,458; 1,274; 1,242 |
| Frames, 2 loops | 9,960; 10,300; 11,850 | 357; 362; 303 | 9.0; 8.6; 7.9 | 1,244; 1,275; 1,202 |
| **Frames, 2 loops, shared flush** | 10,350; 11,310; 12,080 | 351; 318; 304 | 8.4; 7.9; 7.4 | 1,233; 1,193; 1,183 |
| Frames, 1 loop, shared flush | 9,260; 9,880; 10,760 | 286; 288; 270 | 6.0; 5.9; 5.7 | 1,259; 1,227; 1,184 |

| At 9,600 files/s | Writer p99, ms | Reader p99, ms | Replicas: µs |
|---|---|---|---|
| gRPC | 2,638; 79; 60 | 245; 54; 34 | 596; 523; 563 |
| Frames, 2 loops | 123; 57; 36 | 76; 31; 17 | 343; 361; 385 |
| **Frames, 2 loops, shared flush** | 63; 47; 33 | 37; 24; 15 | 347; 372; 379 |
| Frames, 1 loop, shared flush | 145; 87; 64 | 77; 43; 30 | 263; 266; 268 |

One loop is the cheapest and the slowest, as it was with HTTP/2: it saves CPU time by making lookups queue.

## Sharing a flush

I had expected multiplexing alone to batch a node's writes. A saturated node still made 5.4 for each file, because the node's loop reads one FUSE
request in each iteration and then flushed. Now it first handles the events that are already waiting, for a limited time. It never sleeps
with output queued. Twelve saturated mounts on a loaded machine, all variants in one cluster, two runs:

| Limit | Socket writes for each disk write | Node µs for each file |
|---|---|---|
| None | 5.9; 7.0 | 1,163; 1,302 |
| 100 µs | 3.8; 3.5 | 1,146; 1,261 |
| 300 µs | 2.9; 3.0 | 1,114; 1,292 |
| 1,000 µs | 2.4; 3.1 | 1,108; 1,247 |

The first limit was 200 µs, because a lookup waits for it under the kernel's directory lock. [A later experiment](tuning.md) raised it to 600.

## The client

Nine mounts on a loaded machine, all variants in one cluster, one run. Node µs for each file:

| | At 200 files/s for each node | Saturated |
|---|---|---|
| gRPC, 2 reads in flight | 1,329 | 1,260 |
| Frames, 2 reads in flight | 1,300 | 1,239 |
| Frames, 16 reads in flight | 1,220 | 1,196 |

A read that queues costs a goroutine, a channel and a `select` on two contexts, and on one connection it saves no system call. The
queue remains for etcd, and beyond 16 reads, so that few calls retry during an election.

A refilled lane now goes to a caller that waits for its batch, and no longer to a new goroutine. A commit allocates nothing in
`kv`, and a read only its results. Those two changes were not measured alone. Deferred operations already shared the next commit.

## What is left

Before the shared flush, the socket write was 12% of a node's profile, nearly half of it to wake the store's thread, and the rest of `kv` and
`frame` about 10%. On the leader's loops, system calls take half of the time and the step of Raft a quarter.
