Status: current, but nodes send transactions by the [frame protocol](store-protocol.md). Package `rpc` is [gone](decisions/own-grpc.md).

# The store's request path

**Problem.** With 48 mounts the leader answers 25,000 to 60,000 small calls a second on a machine that
has no idle core. All figures come from a shared VM, mostly at a load average of 30 to 200.

## gRPC transport

The first server used grpc-go with raw messages, 256 stream workers and fixed windows (commit 65f461f).
Under `bench publish`, its reader, worker and writer goroutines and their scheduling took about two
thirds of the leader's CPU time. Package `rpc` replaces it, on x/net's HTTP/2 framer: a short read of
cached keys is answered on the connection's reader, and a write is submitted there without a goroutine.

| Load | grpc-go | Package `rpc` |
|---|---|---|
| `bench publish`, 48 mounts, overloaded: leader cores; calls in the run | 2.13; 308,000 | 1.52; 422,000 |
| `store bench --rate 10000 --batch 1`, two runs: calls/s; leader cores | 10,300 and 8,500; 1.45 and 1.36 | 12,300 and 16,100; 1.32 and 1.55 |
| The same: read p50, ms | 1.5 and 1.8 | 1.1 and 0.8 |

That is 48% less leader CPU per call under the real load. Over 99.9% of its reads are answered inline.
What remains is one read and one write system call per call (a third of the profile) and the scheduler.
Raw socket calls (package `rawio`) made no difference above the noise here; they are kept because they
gained elsewhere.

## An own epoll loop

The Go scheduler had a fifth of the leader's profile, and each call made a second `read` that found nothing. Commit a98369a
ran the readers as coroutines (`iter.Pull`) on threads that block in `epoll_wait`, with writes that never block, and let
the applier send the responses. Commit 889cec2 removes it.

32 cores, 48 mounts, three series of three alternating rounds. The table has the last round of each series, in which
the host was quiet.

| Series | Transport | At 7,000 files/s: leader µs per file | Its switches per file | Writer p99, ms | Saturated files/s |
|---|---|---|---|---|---|
| 1 | The runtime's poller | 576 | 4.7 | 24.6 | 11,000 |
| 1 | One thread, and a goroutine for each further 12 ready sockets | 436 | 2.3 | 33.3 | 11,060 |
| 1 | The same for each 2 | 524 | 4.0 | 28.0 | 10,800 |
| 2 | The runtime's poller | 595 | 4.8 | 22.8 | 11,090 |
| 2 | 2 threads on one epoll set | 415 | 1.9 | 71.2 | 8,970 |
| 2 | 3 threads | 495 | 2.9 | 28.2 | 10,850 |
| 3 | The runtime's poller | 631 | 5.3 | 17.0 | 11,350 |
| 3 | 6 threads | 636 | 6.5 | 20.5 | 11,490 |
| 3 | 10 threads | 828 | 8.6 | 23.4 | 10,800 |

I had expected to halve the leader's CPU time at the same latency. The saving comes only from requests that queue behind
a busy thread, and a lookup waits in that queue while the kernel holds its directory's lock. With enough threads to avoid
the queue, the kernel wakes one for each request, which is more often than the runtime does. On 8 saturated cores with 12
mounts the first variant did gain: 2,160 against 1,880 files/s, in one run each.

## Priority

`up` starts each daemon in its own session, and Linux's autogroup then gives each session the same
share. On a saturated machine the leader got the share of one mount. At nice -15 its mean write
latency fell from 15.6 ms to 3.2 ms, and the mean log write from 1.7 ms to 0.7 ms. The cost: clients
batch less, so the leader got 2.4 times as many writes and used 2.6 cores in place of 1.5. Throughput
in overload rose by 8% in one run each.

## Processors and garbage collection

Each hand-off between goroutines wakes an idle processor. With `GOMAXPROCS` 4 in place of 8 the leader
had about 30% fewer context switches per call. With 2, throughput fell by a third. The default is 6, plus 2 for the readers that block,
so that a checkpoint and two compactions leave processors for requests. `GOGC=150`, a 64 MiB ballast
and a soft limit near 3 GiB were chosen from the memory target and not compared with other values.

Under `bench publish --rate 6500` on 48 mounts the leader collects about every 7 s, and marks for 30 to 75 ms. The
watch history holds two pointers for each event, and a node needs only the events between a read and the start of its watch. With
16 MiB in place of 64, the last three marks of a run on 8 cores took 24 to 30 ms in place of 27 to 51, and a replica's resident
memory in the soak fell from about 600 to 510 MiB. An in-memory log without pointers would shorten the mark further; it was not built.

## Replication

- One log entry holds all requests that arrived during the previous log write; see
  [store-commit-path.md](store-commit-path.md).
- Raft sends an empty append after each commit. Dropping those halves the messages; the next append
  or heartbeat carries the commit index.
- There is no Raft goroutine: whichever goroutine has an event steps the RawNode under a mutex.
- A log write is one O_DIRECT|O_DSYNC write into a zero-filled or recycled 8 MiB segment: a mean of
  0.5 to 0.9 ms under load. Linux AIO for it was not measured.

## Reads

ReadIndex costs a heartbeat round per group of reads, and Raft's tick-based lease is unsafe when the
leader is paused. Heartbeats carry their send time on CLOCK_BOOTTIME; the lease lasts 250 ms from the
time that a majority has echoed, and a replica refuses to vote for 280 ms after a heartbeat or a start.

A lease read would normally wait until the commit index is applied. Here the leader caps the commit
index that it sends at its own applied index, and followers forward all linearizable requests. No
write is then visible anywhere before the leader has applied it, so a read never waits for apply.

The price is that a leader whose disk hangs blocks all writes while it still sends heartbeats. It
therefore stops sending once a majority is 500 ms ahead of its own log.
