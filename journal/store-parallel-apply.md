Status: removed after commit e4d441f, in favor of [store-execution](store-execution.md).

# Applying on several cores

Parallel apply was removed after commit e4d441f, the last that has it; [store-execution.md](store-execution.md) has the reason.

**Problem.** One goroutine applied all writes, at 23 to 40 µs for each file of `store bench`. That ended the store near
30,000 files/s on any number of cores. [store-state-machine.md](store-state-machine.md) has the work on the loop itself.

## Profile and roofline

The saturated leader, with three replicas and the generator on 8 cores. A file is 14 writes and 10 compares.

| Part of the loop | Share |
|---|---|
| Searches, with their prefetching | 47% |
| Inserts, of which node copies are over half | 16% |
| New records | 14% |
| Removals, responses, events and the rest | 23% |

By estimate, a file needs 2.5 µs of instructions and at least 8 dependent cache misses. A dependent load within 8 MiB took 120 to
190 ns on this VM, so one core's floor is about 4 µs. The loop is far above that because its time is in cache misses, mostly one
behind another. Decoding and reply framing were already off the leader's loop, and all that could still move was under a fifth. So only more cores could double it.

## Options

| Option | Assessment | Built |
|---|---|---|
| Helpers evaluate compares on a snapshot, the loop validates and writes | The writes stay serial and become colder: under 2x, and each key is searched twice | No |
| Key ranges on separate cores that agree on each transaction's outcome | A wait of all cores for each transaction, so they must spin, and one preempted core stops all | No |
| Detect conflicts, then run independent transactions | Range compares need a sort of all written keys | No |
| Key ranges on separate cores that assume that all compares hold | No conflict detection and no wait inside a window. A false compare costs a revert | Yes |

The last works because the file system's compares are guards. With every write forced through it under `bench publish`,
17 of 4,170 a second ran serially. Dependent transactions need no special case, since each key range sees its operations in log order.

The store knows nothing about key classes, so the ranges are the quantiles of a sample of the written keys. There is still one tree: it is
cut along 11 paths for a window and joined afterwards, so readers, checkpoints and the formats are unchanged.

## Steps

One replica and the generator on 8 cores, `store bench --batch 8 --rate 100000` for 27 s, one run each, cumulative:

| Step | Files/s | What limited it |
|---|---|---|
| Before | 42,500 | The loop, 98% busy |
| Parallel windows (commit 0271e13) | 51,300 | Checkpoints: 89% busy, and the throttle's 64 MiB/s |
| Throttle from 256 MiB/s; one pass over the records for a checkpoint in place of five; eviction may hold the mutex for 10 ms; splits and joins of nodes read fewer records. Not measured apart | 62,800 | The machine, with 1.2 cores idle |

Parallel eviction, a hash table before the sort in the duplicate key check, and the reuse of request buffers followed, and were
not measured alone. The final code, alternated for 30 s each:

| One replica on 8 cores | Files/s | Its cores |
|---|---|---|
| 0.2.0 | 40,900; 39,900; 41,800 | 2.4 |
| All changes, with `--apply-backlog 0` | 42,400; 43,300; 47,200 | 2.3 |
| All changes | 53,400; 56,400; 68,000 | 3.4 to 3.6 |

With three replicas on those 8 cores, the same variants gave 30,000, 33,100 and 32,100 in one run each: there is no idle core to use.

## The threshold

A window has three phases, and each wakes the workers. One replica at 30,000 files/s, one run each:

| Bytes for each core | Mean write in the leader, ms | Cores |
|---|---|---|
| Serial | 5.2 | 2.63 |
| 12 KiB | 3.9 | 3.06 |
| 32 KiB, on a disturbed host | 5.1 | 3.04 |

With three replicas at 20,000 files/s, 12 KiB cost the leader 0.32 cores and 32 KiB 0.20, for 0.6 and 0.4 ms. The default of 24 KiB is a compromise between those.

## What did not help

| Change | Result |
|---|---|
| Transparent huge pages for everything | 52,600 against 51,300 files/s, while checkpoints were the limit |
| Starting each garbage collection before the runtime would (commit 454ef6a, removed in 559341c) | p99 at 20,000 files/s: 39, 34 and 23 ms against 25, 36 and 17 |

## What keeps the p99 above 10 ms

In a run of 42 s with one replica at 20,000 files/s, each of one client's writes above 32 ms fell in a mark phase of the garbage collector.
Those take 30 to 55 ms about every 6 s, and slow apply several times. I blamed assists, but only two of eight cycles had much of them,
and the earlier start above removed those. The likely cause is the write barrier: each node copy shades up to 64 pointers
to cold objects. Most writes between 12 and 32 ms fell in a checkpoint or its eviction.

Records and nodes outside the Go heap would end the first cause. That needs manual reclamation across views, checkpoints and the
watch history, and was not built. Slabs of records were rejected on paper, because one surviving record keeps its whole slab.

## On 32 cores

Three replicas on an empty store, commits 5aaf4dc and 3d2e5f1 alternately:

| | Before | After |
|---|---|---|
| `store bench --batch 8 --rate 100000`, 18 s: files/s | 37,300; 48,300; 49,300 | 69,000; 78,700; 75,400 |
| Then `--rate 20000`, 14 s: write p99, ms | 20.7; 23.4; 16.1 | 15.0; 12.4; 12.1 |
| `bench publish --rate 7000`, 48 mounts: writer p99, ms | 26.9; 20.9; 21.1 | 24.4; 21.4; 18.6 |
| The same: CPU seconds of all replicas | 43.0; 43.1; 44.4 | 42.7; 43.7; 45.1 |
| Saturated `bench publish`: files/s | 9,790; 10,210; 10,930 | 10,720; 10,050; 11,100 |

The `bench publish` rows are the three pairs on a quiet host. In four more pairs the host disturbed at least one run: p99 24 to 84 ms before and
32 to 41 after, saturation 8,930 to 10,820 and 8,120 to 10,070. So it neither gains nor loses. A sixth of its writes ran in parallel, but apply is
only a tenth of the leader's CPU time there; system calls and the scheduler are half.

## On a large store

Three replicas and the generator on 8 cores, over 73 million keys, alternately on the same directories:

| `store bench --batch 8` | 0.2.0 | After |
|---|---|---|
| `--rate 30000`, 45 s: files/s | 29,940; 29,050; 28,590 | 29,990; 29,970; 29,980 |
| The same: write p99, ms | 328; 1,270; 2,703 | 163; 477; 387 |
| `--rate 20000`, 30 s: write p99, ms | 61; 92; 130 | 77; 118; 76 |

The new code also held 30,000 files/s for 10 minutes. 0.2.0 did not run that long on this VM, and its short runs suggest that
part of the gain over the earlier 23,400 and 27,400 is a faster VM.

## Hints and prefetching, removed

Commit b091eca removes the path hints and the lockstep prefetch. A replica chose a variant at random for each group, and summed the
time of serial apply. The figures are ns for each byte of requests, on a loaded 32-core machine:

| Load | For requests of 2 KiB or more | Never | Across all requests of a group | Hints without prefetching |
|---|---|---|---|---|
| `bench publish`, 12 mounts, 5,100 files/s: leader | 29.6 | 29.7 | 30.2 | 32.8 |
| The same: followers | 15.0; 15.2 | 14.8; 15.6 | 14.8; 15.4 | 15.8; 16.2 |
| `store bench --batch 8`: leader | 19.6 | 20.8 | 19.7 | 23.1 |

`store bench --clients 128 --batch 4 --reads 1 --retention 2s`, with its mix cut to 7 writes and 7 compares for each file, saturating one replica
on 8 cores of that machine. Files/s, three runs in rotation:

| | With hints and prefetching | Without |
|---|---|---|
| Serial | 84,700; 80,700; 85,800 | 80,600; 79,400; 81,200 |
| Parallel | 117,000; 105,200; 121,100 | 116,400; 98,800; 109,900 |

By that table, one core would carry 60,000 files/s. Parallel apply stays nevertheless, because the file system's requests are smaller and
have more guards. Under 48 saturated mounts, with `--apply-backlog 96KiB` so that apply stayed serial, a file took the leader's loop about 42 µs
and a follower's 27, which ends one core near 24,000 files/s. That threshold gave 307, 305 and 297 µs of all replicas for each file against 316, 289
and 322, so the default stays.
