Status: open. The search for a file's other descriptors is exact, and a process with one thread avoids it where it would cost more than a commit. Below that, it still takes over a tenth of a node's CPU time in the main job.

# The cost of recognizing a last close

## Problem

An output is finished by its last close, and FLUSH does not say which close that is. So the node reads `fdinfo` of every descriptor of the closing process, and looks for children that
have inherited the file. That is cheap for a shell or `tar`. The load generator drives 48 mounts from one process with hundreds of open files and threads, and there it took 58% of a node's CPU:
35% for the `children` file of each thread, and 23% for the descriptors. In an open loop, a delay opens more files, which lengthens each search, so the rate collapses.

`bench publish --warmup 3s --retention 2s --duration 5s` on 48 mounts and 32 cores, alternately with 0.5.0, three runs each. No run had an error or a wrong answer. Steal was 1 to 9 cores.

| Version | `--workers 16`, files/s | 0.5.0 beside it | `--rate 4500`, files/s reached |
|---|---|---|---|
| First, 8958c91 | 3,667; 4,548; 4,950 | 6,127; 8,147; 8,606 | 904; 1,146; 1,390 |
| With the two changes below | 4,979; 5,312; 5,243 | 6,856; 7,668; 7,878 | 3,418; 2,873; 2,982 |

0.5.0 reached 4,500 in all six runs. The two changes were timed only together. In the profile afterwards, the children are gone and the descriptors take 38 to 41%.

On a quieter host, f12d25a reached 0.60 of 0.5.0's median (docs/performance.md), so the gain of the two changes on saturation is within the noise between hosts. They do help the open loop.
The other costs in those runs, as medians against 0.5.0: `ls -lR` 1.08, `grep -r` 1.18, 500 times `echo >> log` 1.30, 4 KiB writes 1.11, 4 KiB reads 1.25, 4 MiB writes 1.16, `rm -rf` 0.98,
`bench overwrite` 0.85 of the rate and `bench flock` 1.04. They were not attributed to single changes. The one slow run of `bench append` followed the overloaded run at 4,500 files/s.

## Options

| Option | Result |
|---|---|
| **For a file that was open under 0.3 s, inspect only the thread ids that are new since** | Built. A longer time could let the ids wrap around |
| **Concurrent closes of one process share a pass** | Built. Each pass begins after all its requests have arrived, so it stays exact |
| `statx` of the links in `fd/`, one call for three | Rejected. Those links take a lock that a process holds during the FLUSH of its `execve` |
| Inspect only the lowest descriptors of a large process | Rejected. A crash just after the close of a high duplicate would leave a partial file unmarked, which trades safety for speed |
| In a large process, take no close for the last, and wait for RELEASE | Rejected. A crash after a successful close would fail reads of a complete file, and readers would wait for the writer's node |
| Search only at a fault | The watchdog now [sees each call after a crash](marks-before-errors.md). The search stays for the death of the machine, where a consumer would otherwise accept `(a; b) > out` cut after `a` |

## Can anything replace the search?

A machine can die right after any `close` has returned. The file must then be readable if that close was the last, and marked if not. So the node must know before the return.

| Option | Result |
|---|---|
| A synchronous RELEASE on the `fuseblk` mount | Gone. Commit 26e5c67deb2e, which stable kernels have taken, makes `fuse_file_release` asynchronous there too |
| Stop the closer with `ptrace` until the RELEASE is committed | [Built](#a-constant-cost) for the closes whose search costs more than a second commit |
| Take each close for the last, and correct that if no RELEASE follows | Rejected on paper: a crash before the correction leaves a partial file unmarked |
| `kcmp(KCMP_FILE)` for each descriptor | Rejected on paper. It needs a descriptor of the closed file, and takes the lock that `execve` holds during its FLUSH |
| Skip a descriptor that had another file of this mount, until that file's FLUSH | Not exact. Another thread can have freed the number and not yet sent its FLUSH, and a `dup` can have reused it. With one thread, only a process that shares the table by `CLONE_FILES` can do that |

## A cheaper search

| Change | Why it stays exact | Gain |
|---|---|---|
| **The fdinfo files stay open, and each scan lists the directory and uses `pread`** | `seq_show` looks the number up at each read. The listing fails once the thread is reaped, so a reused id gets new files | `BenchmarkLastClose` with 200 descriptors: 669 to 206 µs, together with the next row |
| **`tgkill` without a signal confirms a guessed process id, and tells processes from threads** | The kernel checks both ids | Without more descriptors: 66 to 9 µs, together with the previous row. A handle's first WRITE no longer reads `status` |
| **All closes share their samples of the last thread id** | Samples at most 0.3 s apart show each wrap-around | A file that was open for longer no longer costs the children of every thread. That took 8% of all CPU time in an overload on 4 cores, and then 0.6% |
| **Each close takes the cheaper of the two searches for descendants** | Both return a superset | Not timed by itself. Lineages had taken 5% of all CPU time for 1,000 outputs, beside programs that fork |
| **Lineages are cached until their id can be reused** | A process only loses ancestors | Not timed by itself |
| **The parent is not inspected if the opener's process closes** | It cannot have inherited the file | Not timed by itself |
| **A scan waits for the closes of the previous one, at most 40 µs for each descriptor** | It still begins after all its requests | The third column below |

48 mounts on 32 cores that other work used at the same time, with `perf record`, alternately and without an error or a wrong answer. The load was `bench publish --workers 32`, which resembles the overloaded open loop.
The versions also differ by unrelated commits, and the CPU time is a sample of about 3 s divided by the mean rate.

| | Before, cd74da4f or just after | Without the wait | With it, d4702934 | 0.5.0 |
|---|---|---|---|---|
| Files/s | 3,832; 2,525; 2,806 | 4,533; 4,364; 3,679 | 4,413; 3,652; 3,745 | 6,542; 5,512; 5,738 |
| CPU time of the nodes for each file, ms | 6.1; 7.0; 5.3 | 3.6; 3.6; 3.9 | 3.1; 2.7; 2.8 | 1.7; 1.6; 1.7 |

So the wait saves CPU time, but has shown no gain in the rate. In one run each at `--rate 4500`, the last three versions held the rate, with a writer p99 of 68, 46 and 32 ms. On a host with 4 to 15 cores of steal,
the version without the wait was overloaded in three runs of three. In one run with `--workers 16`, the search still took 14% of all CPU time: 7% for reads, 3% for the listing and 3% for descendants.

One process opens 1,000 files, and then writes and closes each. The second phase took 3.1; 3.4; 3.4 s before, 1.8; 2.7; 2.3 s with f8854b64, and 0.8; 1.1; 1.4 s with 0.5.0, on 4 busy cores.
A later series beside more load gave 5.6; 6.3; 6.1, then 4.2; 4.7; 6.9 with all changes, and 3.0; 3.0; 4.5.

### Wrong guesses

- A kept file was estimated at 4 to 6 times cheaper. It is 3 times in a loop. Between real closes a descriptor costs about 2 µs, presumably because its page and dentry have left the CPU's caches.
- The first benchmark scanned its own process. Each kept file lengthened the next scan, to 4.5 ms. A node now keeps no files for its own threads.
- Remembering that an id was no process would be wrong: `fork` assigns the id before the process is visible.

## Fewer scans

These ran on 4 cores of a loaded machine, in three alternating runs. *Share* is of all CPU time of `bench publish --workers 16` on 6 mounts; [the method](cpu-time-of-a-file.md) has more.

A descriptor costs at least this much, in µs, for a table of 130. So only the number of reads can fall.

| | Kept fdinfo file | Its listing | Open, read and close | `statx` of the link | `readlink` | `kcmp` |
|---|---|---|---|---|---|---|
| In a loop | 1.0 | 0.4 | 5.5 | 2.7 | 2.8 | 1.2 |
| After 64 MiB of other accesses | 2.6 | 1.1 | 6.8 | 3.4 | 3.1 | 1.3 |

The shell with 1,000 outputs was slow because it closes four descriptors of each: after the open, after a redirection, and two in `exec N>&-`. The other program closed one.

| Change | Why it stays exact | Without | With |
|---|---|---|---|
| **The numbers that had the inode, and the lowest free ones, are read first** | One descriptor that is read now proves "not last". Otherwise the whole scan follows | 1,000 outputs: 10.1; 9.9; 8.3 s | 4.3; 3.4; 3.7 |
| **The node's own mount table is cached** | `poll` reports each change of the namespace, and mount ids are unique across namespaces | With 46 more mounts: 5.1; 3.6; 4.4 s. 500 times `echo x > NEW`: 635; 479; 723 ms | 3.0; 3.3; 3.1 s, and 359; 375; 361 ms. 0.5.0 took 1.3; 1.0; 1.0 s, and 816; 526; 514 ms |
| **From 24 descriptors, the disk write precedes the scan and overlaps its wait** | The scan still begins after all its FLUSH requests | With 100 more descriptors: share 11.0; 11.2; 11.5%, writer p50 30.0; 29.1; 27.4 ms | 10.5; 11.2; 10.3%, and 27.5; 24.2; 28.5 ms |
| The same with 5 ms added to each disk write, on 2 mounts at 250 files/s each with 110 more descriptors, as on separate machines | | Share 8.0; 8.4; 8.5% | 5.5; 5.6; 5.5%. Steal time hid the latency |
| **A new process of another session has not inherited the file** | A child keeps its parent's session, or starts one with a new id | Share of the search for descendants: 1.5; 1.4; 1.5% | 0.3; 0.3; 0.2% |
| **A wrap-around of the ids leaves two ranges** | The samples count it | Each open output read the children of all threads | Not timed. `pid_max` can be 32,768, and each refresh of a directory takes an id |
| The dense part of a table is read without a listing (the commit "Read the dense part of a descriptor table without a listing") | A closed number gives `ENOENT` | Share 10.9; 10.7; 10.6% | 10.0; 10.3; 10.0%, and no gain for 1,000 outputs. Removed: it depended on the kernel's directory positions |

I had expected 30% from the last row. The listing probably warms the caches for the reads.

On 48 mounts and 32 quiet cores, 134081d5 then reached 7,874; 7,451; 8,355 files/s against 8,021; 8,961; 10,163 for 0.5.0. Its writer p99 at 4,500 files/s was 28; 17; 15 ms against 24; 18; 18.
In one profile of 48 mounts on a loaded machine, the search had a share of 10%. The nodes used 3.5 times the generator's CPU time, 3.0 without the search, and 3.0 in 0.5.0. So the search is the whole remaining gap.

### Rejected: scans that the nodes of a machine share

The commits "Share the result of a long descriptor scan among the nodes of a machine" and "Wait once for another node's running scan of a large table" published each scan as a checksummed Bloom filter in `/dev/shm`.
A close used any result that began after its FLUSH. With 6 mounts and 100 more descriptors, the share fell from 10.5; 11.0; 9.6% to 8.8; 8.7; 8.9%, and with the second commit to 8.1% in one run.
The gain should grow with the machine's rate of closes, and was not measured on 48 mounts. It was removed because it helps only a process that uses several mounts, as the benchmark does, and each node would trust the others' scans.

## A constant cost

Two exact proofs now replace the search where it is long.

- **Not last:** one descriptor that the opener, the parent or an old holder still has at the number where a scan has seen it. The closer's descendants are still listed, because its exit would hide them.
- **Last:** the RELEASE. The node publishes the writes, attaches with `ptrace`, answers the FLUSH with `EIO`, and looks for the RELEASE once the thread has stopped. It then commits, and writes the real result to the register.
  Without a RELEASE the search decides as before, so a mapping or a child's `O_CLOEXEC` descriptor changes no verdict.

Only a process with one thread is held. At first any was, and a model tester [showed](../bugs/0.7-held-close-regressions.md) that this interrupts the other threads.
The figures below precede that limit, so those for 1,100 threads no longer hold (E352).

A close is held from 512 descriptors for each running close of its process, because those would share a scan. With a fixed limit, an overload would open more files and then add a commit to each.
Beside 400 descriptors the scan took 2.07 ms, and a held close beside 600 took 2.08 ms.

Two nodes on 4 cores of a shared machine, alternately with 7b06ac36. Steal was under 1%, and 4% in the last new run. A plain close of the same run is in parentheses.

| | Before | After |
|---|---|---|
| Start of `true` beside 1,000 outputs, s. Read-only descriptors take 0.013 to 0.020 | 4.0; 4.6; 4.0 | 0.069; 0.060; 0.047. Beside 250: 0.014; 0.016; 0.020 |
| `cutadapt --cores 2`, 64 barcodes, s | 2.3; 2.7; 2.3 | 0.97; 1.01; 0.96 |
| The same with 384 barcodes, s. ext4 takes 0.6 to 1.1 | Over 240 in the report | 8.5; 6.0; 16.3 |
| Median close beside 3,000 descriptors, ms | 13.2 (1.16); 14.1 (1.24); 13.8 (1.04) | 2.12 (0.95); 1.71 (0.86); 1.86 (0.99) |
| Mean of the closes of 3,000 outputs, ms | 13 in the report | 2.18 (1.54); 1.60 (1.06); 2.10 (1.01) |
| Median close beside 1,100 threads, ms | 16.6 (2.21); 16.3 (2.95); 18.5 (2.63) | 4.52 (2.63); 3.46 (1.83); 2.97 (1.97) |

Only the first proof acts in the first row, and only the second in the last three. In a slower hour, a held close spent 0.09 ms on the inspection, 1.9 on the publication, 0.3 on the attach and stop, and 1.2 on the second commit.
cutadapt's 384 children send 76,000 FLUSH requests, one for each inherited output, and its files take 2,750 commits. With 45% of steal it took 45 s.

| Further change | Without | With |
|---|---|---|
| **The tracing thread sends the reply.** Its `waitid` kept the node's only processor from the handler until the runtime's monitor woke up | Close beside 1,100 threads: 8.4; 10.8 ms | 4.0; 4.3 ms |
| **A childless closer is remembered until the kernel assigns another id** | Share of that check in a node's CPU time during starts: 6.8; 6.1; 6.7; 4.2% | 3.2; 2.1; 1.9; 2.2% |
| **`dup2` is held too** | As for `close_range`: 8,492 reads for 10 closes beside 800 outputs | Under 500 |
| **An `epoll` descriptor is recognized by its link**, if a thread other than the main one runs the scan. No `execve` gets its lock before that thread's exit | Share of the search, with two generators of 128 workers and a 9 ms disk: 11.7 to 13.6%, median 12.4 in six runs | 11.0 to 12.1%, median 11.4 |

### Why it stays exact

| Event | Result |
|---|---|
| The node or its machine dies before the second commit | The register still has `EIO`, and the entry marks the file. So the hold needs neither `PTRACE_O_EXITKILL` nor the [watchdog](tracer-of-stopped-calls.md), where the same trick fails for other calls |
| A pause, fence or leader change | The flush is the usual one, and its error is the result |
| A probe or rename meets the released handle | It would finish the handle and consume the error of a refused write. So package `vfs` learns of the release only after the flush |
| A reload or clean stop | The handler is still running, so a reload waits for it. An exit gives `EIO` |
| The closer is killed | Its parent sees that only after the commit, unless a signal has killed it and the node is blocked or 30 s have passed. Without a RELEASE no later close is taken for the last, because the exit hides the closer's children |
| `execve` or an exit sends the FLUSH | The text size in `statm` is 0, and that file takes no lock. Nothing is seized |
| Another close of the file overlaps | It is not the last until the undecided one has searched |

The tests of held closes pass on Linux 6.1, 6.12 and 7.3. Five mutations of these guards each failed one; that of the killed closer did so only after the test had bypassed the cache of lineages.

### Rejected: one commit

The commit "Hold each close beside 48 descriptors, and publish only after the stop" needs no second commit, because the register can carry any error. It was meant to remove the scan from the main job.
With the two generators above on 4 overloaded cores, the search and the hold had 8.7 to 10.2% of the CPU time instead of 11.4, without the scheduler's part. But the rate was 152 to 286 files/s, median 189, against 208 to 289, median 272.
That build lacked the reply from the tracing thread, so the rates overstate its cost, and neither design was timed on 48 mounts.
It was rejected for other reasons too: each close wakes several more threads, inotify would report a close before other nodes can see its data, and a debugger could rarely attach to a busy program.

### Impossible: a request in the last `fput`

`locks_remove_flock` calls the file system only if the inode has a lock in the kernel's own list. `fuse_file_flock` adds one only without `FUSE_FLOCK_LOCKS`, and then sends no request. Both hold in the source of Linux 6.1 and 6.12.

## What is left

A last close below the limit still reads every descriptor, and so does one that cannot be held (E351, E420). For E352, a timer that samples the thread ids while outputs are open might keep the cheap search usable; it was not tried.
On separate machines, the generator has two sockets for each of its 128 workers, and 97% of the search is the listing and reading of its descriptors. These were rejected on paper:

| Option | Verdict |
|---|---|
| An eBPF iterator, or the file's reference count | The product uses [no eBPF](exclusion-that-the-kernel-decides.md) |
| Compare with `kcmp` against sorted files of the node | A comparison costs half a read, and closes could not share it |
| With one thread, skip the known descriptors of this mount | It would remove the remaining 2 s of 1,000 outputs, but nothing cheap excludes a process that shares the table |
| Take the sockets in an `epoll` descriptor's fdinfo as read | An entry outlasts its descriptor while the socket has another one |
| Count the calls of `dup` and `fcntl` with tracepoints | It needs tracefs, and slows every system call of the machine |
