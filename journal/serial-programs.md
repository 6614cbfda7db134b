Status: current.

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

## Second round

The [relay](reply-relay.md) and the [creator's time lease](directory-times.md#a-lease-across-a-nodes-own-changes) removed most of the time of requests and reads.
Counts for each of 1,053 entries, with background work:

| Command | FUSE requests: 0.3.0, now | Store reads | Commits | Disk writes |
|---|---|---|---|---|
| `tar -x` | 10.4, 15.0 | 1.4, 0.6 | 2.2, 2.2 | 0.92 |
| `cp -a` | 9.1, 13.0 | 2.0, 0.4 | 4.3, 2.3 | 0.92 |
| `rsync -a` | 23.1, 36.4 | 7.2, 4.2 | 5.0, 5.0 | 0.92 |
| `rm -rf` | 2.7, 5.7 | 0.35, 0.6 | 1.04, 1.14 | |

- **`cp -a`** sets the mode through the access ACL. That published the data, committed the ACL, and left the lock to the close. It is now one commit, like `fchmod`.
- **`rsync`** looks the file up after `utimensat` and after `chmod`. Those commits now extend the lease of the close, which saves both reads. But the `open` for its `chmod` must then renew
  that lease, so one read is gained. The table predates this.

The roofline is the commits and the disk write. The promises allow no fewer: a name is durable when `open` returns, and data is on the disk before the commit that `close` waits for.
For `tar` that is three synchronous writes in a row. On a busy disk, a commit took 1.28 ms and the data write 0.82, which was 3.7 of 5.2 ms for each entry
before these changes. So half of 0.3.0's time is out of reach for `tar`, `rsync` and `rm` unless a commit gets faster.

| Not built | Why |
|---|---|
| Write the last chunk at the first short `write` | It would overlap 30 to 60 µs, and `tar` writes in pieces |
| Answer the lookup of `O_CREAT\|O_EXCL` without a read | An existing name in a read-only directory would give `EACCES` |
| Defer `utimensat` and `chmod` of a closed file to its rename | Another node would see the old values after the calls had returned |

### Beside 0.3.0

The runs of [the manual](measurements-0.4.md#single-programs) alternated with 0.3.0. Each run of the new build ended with the hot files on 48 mounts, and its host was busier.

| ms | 0.3.0 | 1858b0e | Ratio |
|---|---|---|---|
| `tar -x` | 2,618 (2,475-2,827) | 2,082 (2,025-2,231) | 0.80 |
| `cp -a` | 3,549 (3,486-3,837) | 2,745 (2,346-2,934) | 0.77 |
| `rsync -a` | 6,628 (5,731-7,156) | 9,564 (8,539-9,598) | 1.44 |
| `rm -rf` | 1,057 (956-1,073) | 970 (869-1,831) | 0.92 |
| `du` | 167 (143-169) | 152 (105-159) | 0.91 |
| `du` again | 108 (106-111) | 126 (122-169) | 1.17 |
| `ls -lR` | 392 (346-416) | 279 (252-375) | 0.71 |
| `grep -r` | 484 (460-555) | 289 (280-348) | 0.60 |
| 4 KiB writes | 769 (633-823) | 526 (471-602) | 0.68 |
| 4 KiB reads | 656 (653-823) | 424 (409-426) | 0.65 |
| `awk` | 1,972 (1,432-2,225) | 1,098 (1,057-1,186) | 0.56 |
| Python imports | 400 (389-402) | 426 (306-656) | 1.07 |
| Refused `flock` | 197 (193-197) | 223 (189-307) | 1.13 |
| Write 1,000 MiB | 530 (522-650) | 725 (659-785) | 1.37 |
| Read it | 436 (434-461) | 527 (458-558) | 1.21 |

- **Order.** In an earlier series `tar` ran first on the new cluster instead of `cp`, and their ratios were 1.06 and 0.61. So the first command gains less, for an unknown reason.
- **Streams.** That series had ratios of 0.92 and 0.93, and five later runs on 8 cores 0.95 and 0.97. The manual has the six runs on 32 cores.
- **`rsync`** found a fault of mine. It closes each file twice, which then sufficed to [keep the subscription](notification-cost.md#readers-of-a-growing-or-truncated-file), so the node refreshed
  closed files. That now takes four closes. The fix was timed only on 8 cores of a busy VM: 3,238 (2,559-3,244) against 5,424 (5,280-6,202) on tmpfs,
  and 8,926 (8,575-17,793) against 22,637 (14,863-33,505) on its overloaded disk.
- **conda**, on tmpfs: 17.6 s (16.1-21.1) against 27.0 (22.4-30.0). The first `import numpy` took 670 ms against 656, and the second 442 against 595.
- **fio**, on tmpfs and with its start: one thread's random reads, libaio and synced overwrites took 45 to 70% of 0.3.0's time, and buffered overwrites the same.
  With 16 threads, overwrites took the same, and reads 910 ms (841-933) against 826 (815-834).
