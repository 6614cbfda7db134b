Status: current.

# The store's state machine

**Problem.** Every replica applies every write on one goroutine. A file costs about 14 key writes and
10 compares, so 30,000 files/s leave 1.4 µs per operation. A random Pebble get took 27 µs at 80 M
keys, and a range compare needs an iterator seek over the tombstones of lock and queue keys. So
applying straight to Pebble was ruled out by arithmetic and not built.

## Design

- An ordered write-back cache holds recent records. Each record has a flag that says that no key
  exists between it and its successor. One Pebble seek thus proves the absence of a whole interval,
  and new keys in that interval inherit the flag. An empty lock range, a new inode number or a new
  name in a recent directory needs no seek. Loading 84 M keys took 1,256 seeks in all.
- A key that is created and deleted between two checkpoints never reaches Pebble.
- A checkpoint writes the modified records and the applied index in one batch. Pebble has no WAL.
- The tree is copy-on-write, so a read takes no lock. A read-write lock was rejected on paper: the
  apply loop would wait at each transaction for the woken readers to be scheduled. A replica without
  readers takes no snapshots and writes in place.
- Requests are decoded in place and responses are encoded directly (package `wire`).

## Measurements

`BenchmarkApply` in `internal/store/loadgen` gives µs per file. The VM was shared: the same binary
varied by 2x between runs, and a dependent load cost 20 ns within 1 MB but 200 ns at 16 MB and 360 ns
at 256 MB. Differences below 30% were visible only when the variants alternated within one process.

| Change | Result | Kept |
|---|---|---|
| First version: 32 slots per node, binary search over 8-byte abbreviations | Follower 22 to 35, leader 33 to 50 | |
| 16 slots, node prefix and record bytes inline, a write reuses its search path | Follower 15 to 34, leader 26 to 41: within the noise | Yes, for fewer allocations |
| Count slots without branches, in place of a linear search | Follower 24.5 to 25.6, alternated | No |
| Lockstep prefetch of all keys of a transaction (commit dc05636) | Follower 24.5 to 29.9, leader 32.6 to 35.2, alternated | No |
| Touch the request's bytes first | 2 to 3% less | No |
| Transparent huge pages for the Go heap | Apply time 4.33 s to 4.31 s; a first touch took up to 8 ms | No |
| Reuse the nodes that copy-on-write replaces | Leader 36, 49, 50 to 25, 26, 35 side by side; 10.1 kB to 2.9 kB allocated per file | Yes |

A second round, on an idle 8-core VM:

| Change | Result | Kept |
|---|---|---|
| Records without pointers; children and 16 key bytes inside inner nodes; slot 0 left out of a node's prefix; full leaves after ascending inserts; one descent for a delete; a fast path for short protobuf fields. Not measured apart | Follower 16.8 to 12.9, leader 19.7 to 14.5, side by side | Yes |
| Transparent huge pages again | Leader 14.5 to 15.3 | No |
| Lockstep descent with prefetch instructions, alternated within a replica | Mix 0 to 5% slower; `bench publish` the same | No |
| Remember the paths of recent searches, and check them at the leaf | Mix the same; `bench publish` 10% slower | No |
| Both, with the prefetch leaving its paths as hints (commit 56c1c7c) | Mix 8 to 15% faster, batched creates 22%; `bench publish` 3% slower | For requests of 2 KiB or more |

The empty key in slot 0 had left the root and the leftmost path without a common prefix, so all their
abbreviations were equal and each search there compared whole keys.

Wrong guesses:

- The profile showed the time in loads, so overlapping the cache misses looked like a 2x gain. The
  extra descent cost more than it saved.
- A follower copied nodes like a leader. The metrics and Status handlers took a view, which switched
  on snapshots for 4,096 batches. They no longer do.

A general-purpose B-tree library was not measured. It would dereference a record at each comparison
and could not reuse nodes.

The loop costs about 1.2 µs per operation in the benchmark and up to 1.7 µs in a busy cluster, so it
saturates below 30,000 files/s of the full mix on this machine: six runs at that rate reached 18,000 to
29,000. In the one that was sampled, the applier was busy 98% of the time and no log write took over
33 ms. Under `bench publish` at 7,000 files/s it used 80 µs per file, before node reuse.

After the second round, on 8 cores, it reached 29,400 and 30,000 files/s for 30 and 50 s on an empty store, and 27,700 for
10 minutes at 100 million keys, where it was busy 98% of the time (two short runs there: 26,600 and 28,100). A file takes 14 µs in the benchmark and 20 to 35 µs in a cluster, where other threads evict its cache lines. Before prefetching, searches had
40% of the loop, node copies 10%, parsing 9% and allocation 6%. Compares were 27%, but each warms the path of the write
that follows it, so moving them to another thread would gain less than that. A p99 of 10 ms needs about twice the speed,
which means applying disjoint key ranges in parallel. That was not built.

A third round, with `store bench --batch 8 --rate 60000 --duration 14s` on an empty store, alternated:

| Variant | Files/s |
|---|---|
| Before | 28,100; 30,900; 32,000 |
| Prefetch the free node that the next copy will use | 30,800; 31,700; 32,300 |
| Also apply the request that the leader's connection has already parsed | 32,300; 32,200; 32,200 |

Parallel apply was considered again. Evaluating the compares of non-conflicting transactions in parallel leaves the writes, over
half of the loop, and costs more CPU in all. On 48 mounts the loop is busy about 70% of the time at saturation, and the
machine has no idle core, so it was not built.

## Cold keys

A key whose interval is not cached costs a seek on each replica. Random names in directories larger
than the cache (`--directory-files 0`, `--store-cache 150MiB`, one replica on tmpfs) ran at 45,000
files/s, with a seek for every second file. Reading the misses of a group of entries on up to 8
goroutines first (commit 85a9f8f) gave 39,000 side by side, and 20,600 against 21,700 in another run,
so it was removed. It may still gain where the state is not in the page cache; that was not measured.

## Checkpoints

A checkpoint starts every 10 s or after 192 MiB of log. With 96 MiB, the full mix at 30,000 files/s
had one every 2.5 s, so each file of a 5 s life reached Pebble and left tombstones, whose removal from
the cache takes the apply loop's mutex. The larger interval showed no gain above the noise; it halves
the number of checkpoints.

Closed-loop creates stalled for 0.4 to 1.2 s at times. The first guess was the copying of a growing
Pebble batch, which delays garbage collection pauses; sizing the batch once did not help. An execution
trace showed the applier waiting on the limit of unsaved log bytes, which was released only after the
eviction that follows a checkpoint. Releasing it after the write cut the maximum from 1,171 to 193 ms.

Stalls of 3.7 and 6.2 s remained when the apply loop was saturated: eviction got the mutex for 64 keys
per applied group, and the next checkpoint waited for it. It now holds the mutex for as long as it
waited, up to 2 ms. At 84 M keys the mean checkpoint fell from 5.9 to 2.7 s, and the longest stall of
closed-loop creates to 0.45 s.

Two later changes. Eviction holds the mutex for 250 µs and pauses for 1 ms, unless the next checkpoint is near; this was
not measured alone. And the limit of unsaved log was a cliff: apply ran at full speed and then stopped until the
checkpoint was written. The longest write of closed-loop creates was 0.6 s in 240 s and 2.1 s in 60 s. Apply now slows
down linearly over the last 128 MiB, and the longest was 0.27 s in 170 s. `L0CompactionThreshold` 12 in place of 4 showed
no gain above the noise in one run. Under the mix at 30,000 files/s, evicting 340,000 tombstones holds the mutex for 0.4 s
of each 5 s. Prefetching their leaves and neighbors cut that by only a tenth, so it was not kept.

## Compactions

With a large store, the writer's p99 rose for a second or two about every 8 s. A checkpoint modifies a few narrow ranges of
each key class, but its table spanned the whole key space, so level 0 overlapped all of the base level, up to 256 MiB.

8 cores, 8 mounts, 5 million files from `bench populate`, then `bench publish --rate 800 --retention 10s` for 70 s. One run
each, on a VM whose host took a varying share of its CPU time, so the last two columns are rough. Bytes and CPU time are those
of the follower that gets its entries every 4 ms, whose log varies least.

| Variant | Bytes written per file | CPU, µs per file | Writer p99, ms | Median second's p99, ms |
|---|---|---|---|---|
| Before, two runs | 7,900; 8,800 | 547; 563 | 100; 73 | About 35; 30 |
| Pacing alone: writes of 128 KiB, and a compaction pauses 4 times as long as it works | 9,400 | 626 | 65 | About 40 |
| Small tables alone: 1 MiB in level 0 in place of 8, and a base level of 32 MiB | 4,900 | 397 | 67 | About 25 |
| Both, on a disturbed host | 4,500 | 421 | 82 | About 55 |
| Both, with the two changes below | 3,900 | 356 | 59 | About 35 |

With an empty store that follower writes about 3,400 bytes. Seconds with a p99 above 70 ms fell from 19 and 14 of 70 to 5.

- A checkpoint scanned all cached records three times. It now visits the leaves that were written since the last one,
  which their copy-on-write generation tells, and scans everything only when the cache exceeds its budget.
- Only the apply loop loaded the cache. After a restart or an eviction, keys and empty ranges that nodes poll but never
  write went to Pebble on every read, for good: 8 to 10 reads a second for each node. Up to 100 such misses a second are now
  loaded, and the count fell to 0. Loading every miss was not tried, since a scan would then hold the apply loop's mutex.

All changes of the third round and of this section, and the smaller watch history, against commit f8a01a8. Both ran alternately
on the same directories, with over 80 million keys, under `store bench --batch 8`:

| | f8a01a8 | 6191fdd |
|---|---|---|
| Write p99 at 10,000 files/s, ms | 58; 7.1; 10.2 | 42; 7.2; 8.7 |
| Write p99 at 20,000 files/s, ms | 2,408; 119; 83 | 138; 44; 60 |
| Files/s of 30,000 offered for 90 s | 21,700; 24,100; 27,300 | 25,500; 30,000; 28,800 |

Compactions run at full speed once level 0 has more than 6 sublevels or 64 MiB. Pacing deletions and Pebble's
`SingleDelete` were not tried.

## Memory in a soak

In a 54-minute soak a replica's resident memory rose from 640 to 750 MiB. To expose a leak, two runs shrank the retained
log and the watch history to 4 MiB each, so that they filled at once, and took a heap profile after a collection every 25 s.

| Run | Live heap | Resident |
|---|---|---|
| No faults, 250 files/s, a checkpoint every 2 s, 9 minutes | 84 to 89 MiB | Level after 4 minutes |
| 36 kills and pauses, 200 files/s, 14 minutes | 84 to 95 MiB | 141 MiB as a follower, 204 MiB as the leader |

The difference between early and late profiles was 5 MiB of buffers that keep their largest size: the log's frame buffer
and those of peer connections. Goroutines did not accumulate. So no leak was found. Resident memory follows 2.5 times the
peak of the live heap, and a replica's peak rises when it first leads or catches up. That fits the soak, whose log
directory also rose in steps. [soak.md](soak.md) repeats the soak with profiles.
