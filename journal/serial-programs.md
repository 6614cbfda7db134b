# One program that makes one call at a time

## Problem

`tar -x`, `rsync` and `rm -r` had the worst ratios to ext4 in the product, 50 to 90, and no scan was twice as fast as MooseFS.
All runs here are on an 8-core VM with three mounts and three replicas, on a tree of 2,407 files in 239 directories. The
node's counters gave these costs for each of the 2,646 entries at f8a01a8, and the last column with the changes below:

| Command | FUSE requests | Store reads | Commits | Commits afterwards |
|---|---|---|---|---|
| `tar -x` | 10.9 | 1.4 | 2.2 | 2.2 |
| `rsync -a` | 23.3 | 7.6 | 7.0 | 5.0 |
| `rm -rf` | 3.0 | 0.5 | 1.2 | 1.1 |
| `chmod -R` | 3.6 | 0.5 | 1.2 | 1.1 |
| `ls -lR` | 5.6 | 0.3 | 0.13 | 0.10 |

A commit takes 0.9 to 1.3 ms, a synchronous disk write 0.5 ms and a store read 0.2 ms. A request that is answered from memory
took 0.1 ms from call to call. I had expected lock acquisitions, reads before each change and waits for orphans in `rm` and
`chmod`. There are none: each change already is one conditional commit.

## What a request can cost

A FUSE daemon in C that answers only GETATTR, in µs for each `stat`, one run of 20,000 calls each:

| Daemon | µs |
|---|---|
| Sleeps in `poll` | 86 |
| Polls | 34 |
| Polls, and another thread has the device in `epoll`, as the Go runtime does | 42 |
| Sleeps, and follows the caller to its core | 99; the scheduler moves the caller away at each wake-up |
| The same with `SCHED_IDLE`, so that the core counts as idle | 20, or 31 with `epoll` |

I did not build the last one. It gains a quarter over polling, but a starved `SCHED_IDLE` thread that holds a mutex or delays a
garbage collection would stop the whole node, on machines whose cores are meant to be busy.

The node did poll, but handed each request to a worker, and called `runtime.Gosched` in the loop. Both wake another thread.
It now answers a serial caller inline, and `ls -lR` of 50,000 files takes 49 µs for each request. Which requests can block
is not known in advance, so a timer passes the device to a new goroutine after 2 ms.

## Gains of each change

Seconds, as the median and range of three runs in rotation. Each column adds one commit. The host drifts by up to 1.5x, so
only the bold figures stand out of the noise.

| | Before | Inline answers, 3015bb9 | Fewer commits, 15f7914 | Walks, 6052405 |
|---|---|---|---|---|
| `tar -x` | 13.0 (10.8-14.3) | 11.6 (9.7-16.6) | 10.9 (9.4-14.3) | 11.2 (10.2-12.9) |
| `rsync -a` | 31.3 (29.3-36.7) | 31.7 (25.1-35.1) | **24.2** (21.3-28.7) | 24.1 (23.2-26.2) |
| `find` | 0.51 (0.48-0.54) | **0.40** (0.37-0.44) | 0.41 (0.35-0.45) | **0.26** (0.23-0.28) |
| `du -s` | 0.88 (0.83-1.06) | **0.69** (0.65-0.74) | 0.72 (0.68-0.76) | 0.53 (0.46-0.83) |
| `ls -lR` | 2.34 (1.77-3.62) | **1.36** (1.14-1.65) | 1.49 (1.16-1.65) | 1.40 (1.14-2.85) |
| `tar -d` | 4.86 (4.70-5.99) | **3.68** (3.54-4.24) | 3.56 (3.13-4.31) | 2.94 (2.77-3.54) |
| `git status` | 0.69 (0.60-0.70) | 0.57 (0.51-0.78) | 0.58 (0.49-0.68) | 0.44 (0.38-0.57) |
| Python imports | 0.54 (0.50-0.57) | 0.49 (0.39-0.62) | 0.46 (0.36-0.52) | 0.38 (0.29-0.45) |
| `chmod -R` | 5.1 (4.4-5.4) | **4.1** (3.8-4.4) | 4.3 (3.8-4.8) | 4.3 (3.8-4.5) |
| `rm -rf` | 4.3 (4.2-5.1) | 3.9 (3.8-4.4) | 3.7 (3.5-4.0) | 3.8 (3.3-4.0) |

**Fewer commits.** `rsync` calls `fchmod` with the mode that `mkstemp` has just set; that ctime now waits for the close. Its
lookups between `utimensat`, `chmod` and `rename` also counted as reuse, so the node took a shared lock for which the rename
then waited. Create, close, `utimensat`, `chmod` and `rename` remain.

**Walks.** I counted the lookups of `find` that went to the store, in a tree of 194 directories:

| Policy | Lookups |
|---|---|
| Lock the subdirectories of a listed directory, and the first four below each | 76 |
| Lock any depth, with a budget of 256 directories | 63 |
| **The same, starting from the listed ancestors** | 16 |

I had blamed the commit's latency, but most misses were siblings near the top, which no listing below them ever locked. The
cost is that a walk can hold 256 locks for 2 s that it never uses. A recall costs the changing node about 4 ms for each directory.

A later change takes no shared lock on a directory that a walk visits once. It lowered the commits of `du` from 0.14 to 0.02
for each entry, counted against f8a01a8; I did not time it alone.

## Tried or considered, and rejected

| Option | Result |
|---|---|
| ENOTSUP for an absent `security.selinux`, after which `ls` stops asking (6556982) | Two requests fewer for each file; `ls -lR` 1.15 s (0.88-1.47). Reverted: `ls -Z` then hid the labels that other files did have |
| The node polls the store's socket for up to 1.5 ms | One run: a read takes 143-168 µs instead of 197-204, `rsync` 12% less, `tar -x` and `rm -rf` the same, for twice the CPU time |
| Defer any `fchmod` or `fchown` of an open file to its close | Not built. Readers do not wait for a writer, so another node could open the file under the old mode after `fchmod` had returned. `tar` would gain nothing: its `fchmod` already is the closing commit |
| Answer an unlink or `chmod` before its commit, or delegate a directory's creates | Not built. A crash would undo a call that had returned, which breaks P3 for names |
| Name timeouts and READDIRPLUS under a children lock | Not built. Besides the [rename race](directory-scans.md), a write by the same node takes a file out of the lock's coverage, so it would first have to wait for the name to expire. JuiceFS shows the possible gain: `ls -lR` of a million files in 66 s |

## What is left

`rm -rf` and `chmod -R` spend two thirds of their time in one commit for each entry. The synchronous write alone, 1.2 s for this
tree, is more than half of the time of MooseFS, which syncs nothing. A request of a scan is within a fifth of the C daemon with `epoll`.
