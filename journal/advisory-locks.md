Status: current, and extended by [kill-lock-holders](decisions/kill-lock-holders.md).

# Advisory locks and SQLite

## Problem

SQLite was 20 to 68 times slower than on ext4. The nodes' counters for 120 small transactions showed three causes. All
runs here are single ones on a shared 8-core VM, where a commit took 1.5 to 2.5 ms, so the counts matter more than the times.

| Cause | Evidence |
|---|---|
| Each `fcntl` was a store read and a commit | 9 calls for a transaction with a rollback journal, and 7 in WAL mode: 40% and 62% of the time |
| A publication dropped its chunks from the cache | 531 disk reads of data that the node had just written |
| In WAL mode every busy retry touches the mapped index | With three writers its lock moved 625 times |

## Changes

Each row includes those above it. A cell has the commits, then the seconds.

| Change | Journal, 1 writer | Journal, 3 writers | WAL, 1 writer | WAL, 3 writers |
|---|---|---|---|---|
| Before | 2,163; 5.7 | 2,658; 6.4 | 1,090; 2.5 | 4,836; 7.2 |
| Delegation, and a delayed recall of mapped pages | 1,012; 3.2 | 1,709; 4.8 | 265; 1.2 | 1,102; 2.4 |
| Small publications stay cached | 1,054; 4.7 | 1,589; 5.5 | 291; 1.6 | 1,377; 4.2 |
| Inline answers, and no commit for a `fchown` that changes nothing | 895; 3.2 | 1,321; 4.1 | 245; 0.9 | 507; 1.3 |

The delayed recall affects only the last column, and was not measured apart there. The third row ran while the host was
slow; it cut the disk reads of the first column from 560 to 19.

## Options for the locks

| Option | Verdict |
|---|---|
| Skip the read, and let the commit's conditions decide | Not built: the read is a sixth of a call |
| Defer unlocks to the next commit | Not built: `F_SETLK` on another node would fail after the unlock had returned |
| Keep advisory locks in memory under the inode's exclusive lock | Not built: a node of version 0.1 would not see them, and in WAL mode that lock moves with the pages |
| **A delegation that is stored as a lock on the whole file** | Chosen. An old node treats it as a held lock, which is safe |

A delegation ends after a second even if it is in use. That costs three grants through the store each second. In return
there is no idle detection, a lost recall only delays, and `leasefs locks` shows the process behind any long-held lock.
The price is that a non-blocking request waits for the fence of a dead delegate, since nobody knows what it held.

**The first version had only exclusive delegations.** Readers of one database recalled them from each other, and their
grants conflicted in the store as before. Seconds for 200 queries on each mount:

| Mounts | Before | Exclusive only | Shared too |
|---|---|---|---|
| 1 | 2.9 | 0.4 | 0.5 |
| 2 | 3.5 | 2.5 | 1.2 |
| 8 | 12.2 | 10.0 | 1.3 |

`bench flock` on 8 mounts, whose queue is never empty, ran at 78, 94 and 70 updates/s with those builds.

## What is left

A transaction with a rollback journal makes six commits: create, three fsyncs, the release of the journal's lock, and
unlink. Only the release could go, by keeping the lock after the close. That was not built, because other nodes get no
read lease on a file with a writer. A WAL transaction makes one commit.

## A lock that outlives its close

RELEASE is a background request, so `close` returns before the node has seen it. Two nodes that took turns with `open`,
`flock(LOCK_NB)` and `close` were refused about one time in four.

| Option | Verdict |
|---|---|
| Release at FLUSH, which `close` waits for | Wrong: every duplicate's close sends one, also in a forked child |
| Commit a "may be closing" mark at FLUSH, and let contenders wait only behind that | Not built. Nothing says that no RELEASE will follow, so the mark would need a timeout, and the last reference can be a mapping, which sends no FLUSH |
| Retry for a few milliseconds before a refusal | A timeout in place of evidence |
| **Refuse only after the holder has served a recall that was created during the request** | Chosen |

The holder needs proof that it has read everything that the kernel had queued. Reading the device until EAGAIN may never end on a busy
node, and a request through the mount needs its path. An empty FUSE_NOTIFY_RETRIEVE makes the kernel put a message at the end of the same queue.
With all background slots in use a RELEASE waits in a second queue, so the marker is repeated while 256 or more such requests were active.

The program above now has 0 refusals in 500. A refusal costs two commits instead of a read, and waits for the fence of a dead holder.

### Refusals without a recall

One caller then got 500 refusals a second instead of 3,800. The rejected mark works the other way round: a handle that has never sent a FLUSH still
has its descriptor. After three recalls its holder marks the lock as open, and clears that in the first FLUSH, which `close` waits for. A mark at the grant would add a commit
to every `open`, `flock`, `close`.

1,000 refusals, with the start of Python, took 171-230 ms against 344-536 on 0.3.0 (three alternating runs on tmpfs). A holder that has closed a duplicate, as the shell
does around `flock 9`, still costs a recall for each refusal. The kernel sends no FLUSH if `close` fails on a writeback error, so the lock can then outlast that failed `close` until the RELEASE.
