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
