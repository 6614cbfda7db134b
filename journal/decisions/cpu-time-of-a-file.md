Status: adopted. The costs that 0.6.0 had added are gone, except for [the scan at a last close](cost-of-the-last-close.md). The profile is otherwise flat, and 1.5 times the rate of 0.5.0 is missed.

# The CPU time and the stalls that 0.6.0 had added to a small file

## Problem

On 48 mounts and 32 cores, d5f3639e saturated at 0.9 of the rate of 0.5.0, and its writer p99 at 4,500 files/s was 35 ms against 19.

## Method

`bench publish --workers 16` ran on 6 mounts and 4 cores of a loaded machine, under `perf record`. The CPU time for each file varied from 2.5 to 3.9 ms with the host, so the figures are *shares* of the samples
in nodes, watchdogs, replicas and generator. Each run had its own process ids and `/run`. Without that, other clusters' forks and writable mappings added 5% or more to the newer version only.

| Share at 37f71306, one run | % |
|---|---|
| Replicas; generator; watchdogs | 30; 15; 0.3 |
| The node's replies, mostly the wake-up of the caller | 8 |
| Its event loop, with the reads of requests and the store's socket | 10.5 |
| The search at a close | 5.2, and 19 with 250 more descriptors |
| `/proc/TID/syscall` in GETATTR; the stack at a first WRITE | 1.8; 1.8 |
| Allocation; the garbage collector; the runtime's monitor | 1.8; 0.4; 0.6 |

## Changes

| Change | Without | With |
|---|---|---|
| The node grows its descriptor table at its start | The longest of a process's first 12 closes beside 300 descriptors: 98; 95; 100 ms. Another program's longest `stat` meanwhile: 62; 18; 19 ms | 6; 9; 7 ms, and 5; 9; 13 ms |
| A split write from resident anonymous memory needs no isolated thread | Nodes: 1,457; 1,398; 1,292 µs for each file | 1,291; 1,323; 1,321. The thread itself had a share of 0.3%. It also took the node off its single processor for 100 ms |
| The stack file stays open, and is searched without a copy | Share 1.9; 1.9% | 1.0%, in one run |
| A process's threads share the absence of writable mappings | Beside one such mapping on the machine: share 4.7; 4.1; 4.3% | 1.0; 0.9; 0.9% |

The tail had already matched that of 0.5.0 on 48 quiet mounts at 134081d5, before the first row. Those commits were not timed singly there, so its cause is not known.
The candidates are the wrap-around of thread ids, the wait before a scan and the isolated thread.

In a process with threads, each doubling of the table waits for an RCU grace period, which took 24 to 42 ms. A node of 0.5.0 stayed below 128 descriptors.
The cached files of `/proc` took it past 128 and 256, and it needs more of them just when a burst opens more files.

## Wrong guesses

- **Polling.** d25615b8 was suspected for the tail. At 94 files/s for each node on idle cores, polling and the relay had a share of 0.2%, and none at saturation. A worker rarely sends 16 requests in a row.
- **`tar -x`.** It took 1.6; 1.4; 1.6 s against 2.0; 1.7; 1.5 for 0.5.0, with two mounts on tmpfs and both versions polling. The slowdown on 48 mounts was not reproduced.
- **The runtime's monitor** has 5% at 17 files/s for each node, in both versions, but only 1% at 94.

## Serial programs

Nothing was built for them. In one run on tmpfs, commits took this much of each entry of Go's `src/net` and `src/go`:

| | µs for each entry | Commits | Their µs | Requests |
|---|---|---|---|---|
| `tar -x` | 2,470 | 3.1 | 1,650 | 17 |
| `cp -a` | 1,890 | 3.2 | 1,270 | 18 |
| `rm -rf` | 1,660 | 1.1 | 790 | 6 |

[None of those commits can go](waits-of-a-small-file.md). The leader's profile for one serial commit is flat: its largest parts are the send to a follower with 12%, and the apply with 6%.

## What is left

No function of the node's user space has more than 0.6%. [Tuning](../tuning.md) has the attempts on caches, huge pages and the scheduler, and [kernel-requests](kernel-requests.md) the reasons for the 29 requests.
Both versions stall a node for some milliseconds at the first use of each huge page of its buffers, and when ext4 completes a synchronous write inside `io_submit`.

## After 0.6.0

The aim was a third less CPU time for each file, and 1.4 times the rate of 0.6.0 on 48 mounts. A node with cores of its own [saves a third at 400 to 500 files/s](processor-count.md). On 48 mounts both aims are missed. Alternately, with `--workers 16`:

| 48 mounts | Files/s | Node µs for each file | Steal, cores |
|---|---|---|---|
| 2a018fa4 | 7,277; 8,602; 8,738; 9,190 | 2,618; 2,264; 2,289; 2,193 | 1.5; 0.2; 0.1; 0.1 |
| 2addd3f9 | 8,554; 8,918; 9,143; 9,223 | 2,272; 2,204; 2,200; 2,214 | 0.2; 0.1; 0.1; 0.0 |

The fixes between 2a018fa4 and 7b06ac36 cost nothing measurable: 1,887 and 1,652 µs against 1,891 and 1,882, side by side in one cluster. These machines have no instruction counter. Counts at 150 files/s on each of four mounts, in one run:

| For each file | All system calls | `epoll_pwait` | Requests | `pread64` | `nanosleep` |
|---|---|---|---|---|---|
| 0.4.0 | 102 | 29 | 26 | 7 | 0.7 |
| 0.6.0 | 156 | 41 | 32 | 24 | 1.9 |
| 7b06ac36 | 159 | 42 | 32 | 23 | 3.1 |

A file has 130 to 160 allocations of 19 to 24 KB, a quarter of it two inodes, and 12 context switches at saturation. The growth since 0.4.0 is the permission checks that no timeout may spare, and `/proc`.

| Share of a node at 300 files/s | % |
|---|---|
| Replies, nearly all of it the interrupt that wakes the caller | 21 |
| `/proc`: the scan at a close; the call in GETATTR; the stack and call at a first WRITE | 5; 3; 2.5 |
| Polls; reads of the device; the store's socket | 7; 6; 7 |
| Goroutine switches and dispatch | 4.5 |
| Everything else, with no function above 0.6% | 44 |

Six builds ran side by side on 48 saturated mounts, eight nodes each. The unsafe ones only bound what an exact version could gain.

| Build | µs for each file | Kept |
|---|---|---|
| Unchanged | 2,190; 2,239; 2,139 | |
| A name is refreshed after three close misses, not one | 2,121; 2,191; 2,109 | Yes. A refresh costs an estimated six requests since it runs in a child. There are 0.10 to 0.12 for each file, against 0.15 to 0.19 |
| The loop parks only after 48 ms without an event, so the runtime's monitor is seldom woken | 2,145; 2,253; 2,142 | No. At 130 files/s it saved 2 to 4 of 22 to 30 switches, but timers are late for longer |
| Always one processor | 2,141; 2,219; 2,133 | No |
| Unsafe: no check of the caller at an open, and no stack at a first WRITE | 2,113; 2,137; 2,080 | No. The descriptor's `fdinfo` cannot replace the stack: io_uring can write at the end of a failed `write` |
| Unsafe: the loop answers the ancestors' GETATTR with a stored reply | 2,120; 2,182; 2,105 | No |

So even without any handler, the ancestors' six requests keep nearly all their cost: it is in the kernel and the wake-ups. Only fewer requests can give a third.
On paper, a mount without `default_permissions` needs about 20 instead of 29. It would lose the kernel's ACLs, the deferred create and the prefetch, and read each caller's groups from `/proc`.
