Status: current.

# Wake-ups, not instructions, set the price of a file

## Problem

The estimate before the first run was 0.9 ms of CPU for each file: 17 FUSE requests at 20 µs, two
batched RPCs at 120 µs, and so on. The first run on 32 quiet cores saturated at about 5,000 files/s,
which is 5 ms for each file. On 8 cores in a closed loop it was 7 to 10 ms.

The CPU profile of a node was flat: nothing above 3% except system calls. What explained it:

| Probe | Result |
|---|---|
| Pipe round trip between two processes, same core | 8 µs |
| The same across idle cores | 84 µs |
| Context switches for each file (`vmstat`) | 113 |
| CPU for each switch, all in | about 55 µs |

On these virtual machines a wake-up is an interrupt to a halted virtual CPU, and the code that then
runs is cold in every cache. So the cost of a design is the number of times a thread sleeps and wakes.

## Wrong guesses

All on 8 cores, 12 mounts, closed loop, single runs.

| Guess | Test | Files/s |
|---|---|---|
| TLB misses under nested paging | Huge pages for the heap; for the program text too | 1,138 plain; 1,113; 1,210 |
| Processes migrate and lose their caches | Each node pinned to a core | 704 plain; 778 |
| The store waits behind the nodes | Replicas at nice -10 | 704 plain; 710. Autogroups hid the effect; see the store's journal |
| The store's idle threads spin | GOMAXPROCS=1 for everything | 704 plain; 494 |
| Wake-up preemption splits batches | Nodes under SCHED_BATCH, open loop at 2,500/s | 2,344 plain; 2,156 |

## What woke threads

1. **The runtime's monitor thread.** It sleeps while the process is idle, any ordinary system call
   wakes it, and it then polls on a 20 µs timer. A node goes idle between any two events, so it paid
   this for nearly every event. `net.Conn`, `os.File` and even `unix.ClockGettime` make such calls.
2. **grpc-go.** A call passes through the caller, a writer goroutine and a reader goroutine, and about
   40% of a node's profile was under it.
3. **Blocking disk I/O.** Each `pread` or `pwrite` hands the processor to another thread and back.

## Changes

| Step (8 cores, 12 mounts, closed loop, disk file on ext4) | Files/s | Node switches for each file |
|---|---|---|
| Before | 645 | 90 |
| Raw system calls for FUSE replies, sockets and the clock; one-write HTTP/2 client for Txn; the store's inline reads | 1,271 | 41 |
| Disk I/O through AIO | 1,375 | 25 |

The second row holds three changes that were not measured apart. Encoding transactions without the
generated protobuf types came next; those types were 20% of a node's profile, and the gain was not
measured alone either.

All together, on 32 cores with 48 mounts, alternating three times: the old build used 13 to 15 cores in
its nodes for 3,000 files/s, and the new one 11 to 12 for 6,000.

## Choices inside those changes

- **HTTP/2 by hand, not a private protocol.** A length-prefixed stream would have been shorter, but
  only for the bundled store. `x/net/http2` supplies frames and HPACK, one connection carries one call
  at a time, and the same 300 lines talk to etcd. Leases, watches and status stay on grpc-go.
- **AIO with RWF_NOWAIT, then the blocking call.** A raw system call that blocks would stop the whole
  process, heartbeats included. With the flag, the kernel refuses instead: for a hole in a sparse
  file, for a timestamp update, and on file systems such as FUSE whose asynchronous writes skip
  O_DSYNC. io_uring was not tried; AIO needs no ring management and no new kernel.
- **Own reader for /dev/fuse.** go-fuse's loop keeps a blocked thread for each reader. One
  non-blocking reader on the poller was chosen from the start, because the reply deadline needs a hook
  around the write anyway, so there is no figure for it alone.

## What is left

About 26 events for each file remain: 14.5 FUSE requests, 7.5 store reads, 2.4 commits and 2 disk
requests, and a node still switches 20 times. See [publish-path.md](publish-path.md).
