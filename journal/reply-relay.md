Status: current.

# Replying from the caller's CPU

## Problem

A request that the node answers from memory took 40 to 50 µs from call to call, of which the handler took 2 to 5. The rest was the wake-up of
the caller on a halted virtual CPU. `du`, `ls -l`, 4 KiB calls and `awk` consist of such requests, and `tar -x` makes 19 for each file.
The page cache would avoid them, but [`sendfile` reads it without a check](kernel-caches.md#regular-files), so it stays unused.

Figures are from 8 reserved cores of a busy 32-core VM, with the cluster on tmpfs, unless stated otherwise. The nodes saw an idle
`/proc/loadavg`, because the load of the other cores would have ended their polling.

## Options

A daemon in C that answers only GETATTR, in µs for each `stat`, over six runs of 0.3 s. Half of them had the daemon in a scheduler autogroup of its own.

| Daemon | µs |
|---|---|
| Sleeps in `epoll_wait` | 229-638 |
| Polls | 34-41 |
| Polls, and a `SCHED_IDLE` thread keeps the caller's CPU from halting | 37-48 |
| The same, and that thread yields | 49-56 |
| Sleeps under `SCHED_IDLE` on the caller's CPU | 14-25 |
| **Polls, and the `SCHED_IDLE` thread writes the reply** | 15-21 |

So the cost is the interrupt between CPUs, and not the halt, as I had guessed. The fifth row needs one CPU instead of two, but a starved
thread that runs handlers would stop the node. The relay runs no Go code and holds no lock:

| Event | Effect |
|---|---|
| It does not take a reply within 10 µs | The sender writes the reply |
| It is preempted inside its write | It gets the normal policy when polling ends, at most 1 ms later, or when another thread sends a request |
| The node may not return a thread from `SCHED_IDLE` | There is no relay. That needs `CAP_SYS_NICE` or `RLIMIT_NICE` |
| A reply has a timeout | It is never relayed, because its deadline zeroes the original buffer |

A build with the race detector has no relay either, so CI tests it in a separate stage, and only `go test` without `-race` runs the suites with it.
On hardware with cheap interrupts the gain will be smaller. That was not measured.

## Gains

| µs for each call or entry, one run | Before | Polling also during store and disk waits | And the relay |
|---|---|---|---|
| 4 KiB write | 47 | 48 | 26 |
| 4 KiB read | 46 | 44 | 30 |
| `tar -x` | 3,349 | 2,308 | 1,897 |

A relayed request takes 11 to 14 µs in a trace.

**Wrong guess: `du` had become slower because it makes twice the requests.** It gained nothing from the relay at first. The node's
walker is another thread, so each of its requests counted against the series, and a third of all requests were not polled for.

| `du` of 1,053 entries, and again, in ms | First | Second | 0.3.0 in the same rotation |
|---|---|---|---|
| The relay alone, two runs | 362-441 | 269-342 | 175-276; 188 |
| The walker's requests are ignored, three runs | 176-297 | 111-177 | 207-326; 193-308 |
| The same, in a later series of five | 135 (101-157) | 104 (89-134) | 160 (130-231); 146 (120-204) |
| A serial caller needs 64 misses for a refresh, and the relay notices a move at once | 118 (89-130) | 104 (76-141) | The same |
| The same, in a later series of four | 116 (96-137) | 82 (78-112) | |
| [Listings from memory](directory-times.md#a-lease-across-a-nodes-own-changes) | 97 (71-126) | 79 (76-101) | |

A refresh repeats every uncached ancestor, often for a directory that `du` has left, and the scheduler puts the walker on the caller's CPU, which looks idle.
Sixteen misses for every caller gained nothing outside the noise.

A timeout in the reply to a program's LOOKUP would save the second request of each `stat`, as in 0.3.0. Only a holder of the dentry could see stale attributes. But
the node does not know of `O_PATH` descriptors and bind mounts, so it would have to inspect the caller of every lookup. Not built.

## One stream

A stream uses several processors. Each hand-off from the loop to a worker then woke other threads, and so did the loop's `Gosched`: 40 to 140 µs
for each request, where 0.3.0 answered inline. Now the worker that has just replied polls the device, and so hands the next request to itself.
It takes the device out of the loop's `epoll` meanwhile, and puts it back before it runs the handler, so a blocked handler needs no timer.

| ms for `dd`, median of three | 0.3.0 | The worker polls | And the device leaves `epoll` |
|---|---|---|---|
| Write 1,000 MiB, `bs=1M` | 684 | 740 | 682 |
| Read it | 438 | 414 | 356 |
| Read 400 MiB, `bs=64k` | 522 | 720 | 441 |

Before, 1,500 MiB took 964 ms to write and 702 to read, against 842 and 508. Two more variants ran on an idle 32-core VM with its disk:

| ms, three runs | Chosen | All processors for any stream above 400 MB/s | That, without the relay for large reads |
|---|---|---|---|
| Write, `bs=1M` | 527-652 | 560-670 | 533-673 |
| Read, `bs=1M` | 364-496 | 423-433 | 400-450 |
| Write 400 MiB, `bs=128k` | 304-512 | 388-506 | 485-501 |
| Read it | 260-331 | 290-355 | 277-315 |
