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
