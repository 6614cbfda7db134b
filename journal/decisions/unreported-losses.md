Status: built. Closes W10, and the log that nodes append to in turn.

# A loss that nobody has seen fails one fsync

## Problem

A fence discarded a program's unsynced update. Until that program made another call, an `fsync` through a new writable descriptor succeeded, on any node.
0.5.0 had failed every such `fsync`, after which PostgreSQL could not restart without an accept.

## Control

ext4 on Linux 7.3, on a loop device whose backing tmpfs was full during the writeback. The crash is `EXT4_IOC_SHUTDOWN` without a flush, and a new mount.

| Case | `fsync` through a new descriptor, then through another | leasefs |
|---|---|---|
| The writer has seen nothing | `ENOSPC`, success | `EIO`, success |
| The same, and the new descriptor has written | `ENOSPC`, success | `EIO`, success |
| The writer has closed its descriptor without an `fsync` | `ENOSPC`, success | The same rule; not run |
| The writer's `fsync` has failed | Success | Success |
| After a crash | Success, with the old content | Success |

## Rule

ext4 keeps the unseen error for as long as its kernel runs. Here the mark names the revoked incarnation, and the first writable `fsync` fails if that incarnation's process may
still run, which its retained pins show. A process that rejoins stores that in each of its marks before it releases those pins.

| Option | Result |
|---|---|
| Fail once after every revocation | On paper. It would also fail after a crash, where ext4 and 0.5.0 succeed |
| No exception for lock holders | On paper. SQLite tolerates no error from the sync of a hot journal, so one node's pause would fail a transaction on another |
| Exempt a syncing process that holds a lock | On paper. It says nothing about the writer, which may run and have seen nothing |
| **Exempt the entry of a writer that holds an `fcntl` lock** | Chosen. That process is killed if it loses a write, so for its files it is a crash. A write by any other process first clears the flag |

PostgreSQL 15 holds no such lock, but its recovery syncs every file and only logs the errors. After a pause of 10 s under `pgbench` it logged 4 of them on the same node and 3 on another,
and started without a `PANIC` or an accept, with consistent balances. One run each.

Where the node cannot tell, the `fsync` fails once: for two losses without an `fsync` between them, for a host that has not come back, and for a file that had writable pages, as LMDB's has.
A synchronous write, and the `fsync` of an append to a shared log, promise only their own bytes, so they leave the report to a later `fsync`.

## A report without a loss

One run of `TestMixedCallsUnderRandomFaults` got `EIO` for an `msync` on a healthy node, after the fence of a node that had no failed write of that file (E55).
Its records are gone, so 13 sequences were run on one node before its pause, each followed by an `fsync` and a `link` on another.

| Use before the fence | Before | Now |
|---|---|---|
| Synced or closed appends, with an exclusive lock or in shared append mode; a closed `ftruncate` or `write` beside an appender | Success | Not changed |
| A store, `msync`, `munmap` and `close` | Success | Not changed |
| The same beside an open, synced `O_WRONLY` appender | **`EIO`** | Success |
| A store and `msync`, with the mapping kept | `EIO` | `EIO` |

Only the close of the last writable handle released the lock, so the appender kept `WriterHasPages` in the record until another node recalled it. Now the close
of the last `O_RDWR` handle also releases a lock with that flag. That is the path of a recall: it drops the pages, and leaves the entry of an unfinished appender.
Clearing only the flag was rejected on paper, because only the drop proves that no page is dirty. `TestFenceReportsNoLossForAnUnmappedFile` fails without the fix.
It is the likely cause of that run, but not a proven one.

That first fix missed a fill through another handle whose commit of the flag was running during the close, after which the flag stayed until the next recall.
`TestFillBesideTheLastMappableCloseLeavesNoMappedWriter` showed it in 8 of 66 timings. The close now reads the flag under the inode's mutex, and a fill disregards closing handles.
That test does not fail without the second part, whose window contains no store request.

An append that `fsync` or `O_SYNC` has finished gets no report, also in shared append mode (`TestFenceReportsNoLossForASyncedAppend`).

### Between the close and its RELEASE

Two announcements lasted from the return of a `close` until the commit that follows the kernel's RELEASE. `TestFenceReportsNoLossForAClosedFile` blocks that RELEASE.

**Pages.** The last close of the last `O_RDWR` handle now drops the pages and releases the lock, which its RELEASE did before. The drop is the proof, so a wrong guess cannot hide a store.

- A drop at every such close was rejected on paper: `mmap`, a prefetch and `close` would lose their pages, and a direct read into the mapping its data (L2). So the node first looks for a writable mapping in the closer and in the process of the latest fill.
- A fill through another handle would announce pages again while the closed handle exists. It now waits for that RELEASE, at most 100 ms after the close.

**A second open.** `/proc` shows the same for a duplicate and for another open of the inode.

| Option | Result |
|---|---|
| Compare the access modes | Built. No call changes them |
| Compare `O_APPEND` or the position | Rejected on paper: `F_SETFL` and `lseek` send no request, so a duplicate could pass for another open |
| Remember the number of each handle's descriptor from its last call, until its FLUSH | Rejected on paper: another thread can have freed that number without having sent its FLUSH yet, and a `dup` can have reused it. That would miss a mark |
| **Duplicate the descriptor with `pidfd_getfd`, and see which handle its `F_OFD_GETLK` has** | Built. It runs only if the process or an ancestor has opened a second handle with that access mode |

The duplicate delays the RELEASE of the other handle, and so the end of its `flock`. Each close of that inode therefore waits until the duplicate is closed.

Four threads made concurrent writes, stores, loads, appends and `sendfile` calls on each of 50 files, with all RELEASE handlers blocked, and the node was then killed.
342 of 400 files were marked before, and 1 of 400 after. A probe had taken a descriptor number that another file had reused for a duplicate, which is the likely cause: without that, 0 of 1,600 were marked.

The cost, in ms for each cycle, was measured alternately with the parent commit on a machine with a load of 50 to 80. The noise exceeds most differences.

| Cycle | Before | After |
|---|---|---|
| Open, append, close | 1.7; 4.4; 3.5 | 1.8; 5.9; 5.2 |
| The same from 8 threads | 1.1; 3.3; 2.6 | 1.2; 2.1; 2.0 |
| The same beside a second descriptor | 2.0; 6.5; 5.8 | 4.9; 6.5; 6.6 |
| `echo >> log` in a shell that has the log open | 1.6; 6.0; 3.9 | 5.3; 6.9; 7.0 |
| Open, map, store, unmap, close | 2.8; 11.3; 6.5 | 5.0; 7.4; 7.7 |

### What remains

| Case | Reason |
|---|---|
| A mapping still exists at the fence | Documented as an unfinished update: a store sends no request |
| `munmap` follows the `close` | No server can close it. `fuse_vma_close` sends a request only for dirty pages, and the RELEASE is asynchronous. So until that arrives, the node has seen the same as for a mapping that still exists and is stored to, which must be marked |
| The close is part of an `execve` | `pidfd_getfd`, `kcmp` and `/proc/PID/maps` all wait for the lock that it holds during its FLUSH. The node gives a probe up once that is blocked, and the mappings after 250 ms |
| The process has over 16 other descriptors of the file, has received one through a socket, or cannot be traced; a probe takes 1 s | Not proven to be unavoidable. The limit keeps N closes from costing N² probes. Each such doubt leaves the handle unfinished until its RELEASE |

The history checker had required a failed write. That was too strict for a write that runs at the fence and then succeeds in the next incarnation.
It now also accepts one report for each fence and file, if all of these hold:

- A node's trace has the fence, a recorded fault of that node explains it, and it precedes the report's return.
- That incarnation had a write of the file in the `mixed` workload that was running at the fence.
- None of its last writes of the file failed, because a failed one already explains one report.

After a closed write the report is a violation. While the two cases above were open, a run could have one as an expected failure; now it can have none.

A first version accepted a report after any write of that last second, and replaced the row of E55 with a sentence in `docs/posix.md`. It was rejected as a weaker promise:
nearly every file has such a write at each fence.
The fences are not in the records, so `history check` still requires a failed write.

## A log that nodes append to in turn

`echo >> log` on one node after another never had two entries at a time. So each append was an output, and a crash during one failed all readers until an accept.
The inode now has a hash of the last appending node's name, and the second change of that node makes the file a shared log. The first does not, because
`header > out` or a first attempt on one node, and `PROGRAM >> out` on another, are an output. A job that appends its parts from three nodes in turn looks like a log:
its `rename` still fails after a crash, but its readers do not.

A crash during the first or second node's turn still fails the readers (E48): until then the history is that of an output. Lowering the mark once other nodes append
was rejected, because retries of a crashed job on other nodes look the same.
