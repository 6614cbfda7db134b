Status: current.

# One event loop for a node

## Problem

A program with the same requests, round trips and context switches as a node needed half of its CPU time and 73 system calls
for each file instead of 141. The profile was flat: after a wake-up every function is cold, and costs about 2 µs whatever it does.
A node outside `up` was worse still. With all 32 Go processors it used 2,257 µs and 41 switches for each file, against 1,600 µs and 14 with
one (9 mounts, one run on a busy machine), because each goroutine that becomes runnable wakes a second thread.

## Options for running a request

| Option | Verdict |
|---|---|
| Callbacks, as in that program | Every operation would be written twice, or all of `vfs` rewritten, and the simulation depends on its blocking style |
| Coroutines (`iter.Pull`) that yield at store and disk calls | No scheduler at all, with any number of processors. But a wait on any other channel or mutex stops the loop |
| The loop answers, and a standby goroutine takes over if it blocks | The standby has to be runnable or woken, which costs the switch that it saves. An earlier trial of inline answers gained nothing |
| The runtime's poller, as before | Edge-triggered, so each request needs a second `read`, and each sleep two `epoll_wait` calls |
| **An own level-triggered poll that keeps the only Go processor while it sleeps** | Chosen. A request runs on a reused goroutine, on the same thread |

So each request is still handed to a goroutine. The two switches and the channel are about 2.5% of a node's profile.

## What keeping the processor costs

- The runtime runs timers only when it has the processor, so the loop sleeps for 4 ms at most and then parks in the runtime's poller.
  With 1 ms, the gaps between files would each cost a wake-up. `wait.Sleep` makes it park at once, for the short timers.
- The runtime's own poller is not consulted meanwhile, so the store's sockets and the disk's eventfd had to move into the loop.
- Nothing tells a Go program that no other goroutine is runnable. The loop yields twice, because every 61st pass of the scheduler resumes a
  yielding goroutine first. A miss delays a goroutine by 4 ms.
- A blocking system call would stop the node until the runtime's monitor notices, which takes up to 20 ms once that has backed off. The callers
  that can block reserve all processors first.

## More cores

`GOMAXPROCS` follows the load: all processors after 20 ms at 80% of one, and one again after 100 ms below a core. It uses CPU time, because on
an overloaded host wall time would widen every node just when that hurts most. A fixed two processors would pay for the second thread's wake-ups at any load. [processor-count](decisions/processor-count.md) has since replaced this rule.

## Gains

48 mounts in one cluster, 8 of each build, with 3 cores of steal. Node CPU in µs for each file, in two runs at 6,000 offered files/s and two saturated.
Each row includes those above it.

| Change | Open loop | Saturated | Its own gain |
|---|---|---|---|
| Before, with `GOMAXPROCS=1` | 2,421; 2,429 | 2,348; 2,210 | |
| The loop, decoding in place, and the boot clock without a system call | 2,133; 2,208 | 2,189; 2,052 | 8.7% |
| [Frames](store-protocol.md) to the store | 2,075; 2,226 | 2,061; 1,908 | 3.7% |
| No side tables on the common path | 2,079; 2,152 | 2,074; 1,883 | 1.0% |
| Walks only for directories that are used often | 2,042; 2,073 | 2,073; 1,846 | 1.9% |
| Mutexes without channels, reused goroutines, a slice for the write buffer | 2,044; 2,114 | 2,000; 1,880 | None measurable |

The first step took the system calls from 136 to 99 for each file. I had expected 5% from the last row, whose functions had that share of the profile.
Their cache misses seem to have moved to the next function that touches the same data.

## The clock

`CLOCK_BOOTTIME` was a system call at each check of the node's validity. The runtime reads only the wall and monotonic clocks through the vDSO. A suspension
advances the wall clock as much as the boot clock, so one offset holds for as long as the other does, and a step of the wall clock merely costs a new reading.

## Serial programs

A request of one thread still takes about 40 µs from call to call, most of it the wake-up of the caller on a halted virtual CPU. The first version stopped polling
during the copy of a 1 MiB reply, which outlasts the polling window. One stream's read of 1,500 MiB then took 1,342; 1,001; 1,005 ms, and 1,046; 1,125; 859 with polling
through the copy, against 1,556; 993; 1,084 for 0.3.0 (8 noisy cores).

## What is left

The kernel has 63% of a node's time: replies that wake the caller 20%, the store's socket 15%, disk submission, the poll and the read of the device 5% each, and `/proc` 4%.
No function in user space has more than 1.3%. Fewer requests are the only large gain left, and exact directory times added five for each file. The kernel can keep a
directory's permissions while it drops some of its times, but nothing makes it drop the mtime alone.
