Status: current.

# Exact directory times

## Problem

A change of entries did not recall a directory's lock. Nodes cached its times for 250 ms and kernels for 950 ms more. `tar` of a
directory that another node had just filled failed 4 times of 5, and Python missed 17 of 20 new modules. Both are now 0.

The stored times were wrong too. The last commit overwrote them, so they could go backwards under concurrent creates or
skewed clocks. And the write was unconditional, so an `rmdir` that failed with ENOTEMPTY changed its parent's mtime.

## Caching

The kernel has one timeout and one request for a directory's `stat` and its permission check. Only the last option was built.

| Option | Verdict |
|---|---|
| Every change recalls the directory's lock | That recall waits up to 0.95 s for the name, and permission checks in a busy directory would read the store |
| No attribute timeout for any directory | A request for each component of every path, and a store read for each component of a `stat` |
| A lease without a recall, which the first change waits out | A kernel timeout needs 0.6 s of validity, so that change would wait about 1 s |
| A second lock that passes on with the fence | Every create in a directory that a dead node had walked through, such as the root, would wait 7 to 10 s |
| **A second lock that is recalled and also expires** | It guards no write, so it needs no fence. One read every 400 ms renews all of a node's leases |

A LOOKUP reply never has an attribute timeout for a directory. A notification is lost while the kernel lacks the inode,
but the caller of a GETATTR holds it. That costs one GETATTR after each LOOKUP.

A scan takes the time lease together with the children lock. `/proc` shows only that a call is a `stat`, not of which
component, so otherwise `du` would read the store for each file.

## Increasing times

| Option | Verdict |
|---|---|
| Compare and swap the record | 48 nodes would conflict in each busy directory |
| Read it with the preceding lookup | Orders only changes that do not overlap |
| Raise it with a comparison of values | A change with an earlier timestamp leaves it equal |
| **Raise a base, and add the revision of the latest change** | Both terms are monotonic, and the second strictly |

A change that cannot raise the base still has to advance a revision. etcd's `ignore_value` would do that, but the bundled
store rejects it, so the change writes a second key instead. About 2% of the changes below did. `migrate` assigns new revisions,
and therefore stores explicit times.

A batch may write a key only once. So the write belongs to its operation if that is the batch's only one in the directory, and is
otherwise conditional only on the absence of leases. If all those operations fail, the times still increase. An exact condition would repeat every
comparison of each of them.

## Cost

497427d against that commit with this change, three alternating runs, with one replica on a shared 32-core VM whose load average
reached 48. The counts are reliable and the times are not. Key writes were counted with a watch on the volume.

`bench publish --rate 2000 --workers 8 --warmup 2s --retention 2s --duration 28s --median-size 2KiB --mean-size 3KiB` on 48 mounts,
for each file and including background work:

| | Before | After |
|---|---|---|
| FUSE requests | 21.9, 21.8, 22.0 | 24.5, 24.7, 24.6 |
| Of those, GETATTR | 5.3, 5.2, 5.8 | 8.7, 8.6, 8.7 |
| Store read requests | 5.0, 4.8, 4.7 | 4.2, 4.2, 4.2 |
| Queries in them | 11.0, 10.9, 10.7 | 5.8, 5.8, 5.7 |
| Key writes | 16.8, 16.8, 16.8 | 16.7, 16.8, 16.7 |
| Node CPU, µs | 2,403, 2,399, 2,344 | 2,554, 2,415, 2,475 |
| Recalls in the run of 60,000 files | 414, 541, 485 | 1,099, 923, 966 |

The reads fall because nodes no longer poll each directory's times every 250 ms.

One process on Go's `src/crypto`, with counts for each of its 1,278 entries:

| | FUSE requests before, after | Store reads before, after | Seconds before | Seconds after |
|---|---|---|---|---|
| `tar -x` | 11.9, 16.2 | 1.6, 1.6 | 8.1, 7.7, 7.6 | 8.9, 7.1, 7.3 |
| `du` on another node | 3.2, 3.3 | 0.20, 0.18 | 0.73, 0.50, 0.34 | 0.65, 0.48, 0.36 |
| `rm -r` | 3.8, 6.0 | 1.2, 0.7 | 3.8, 3.4, 3.1 | 3.1, 2.6, 2.3 |

`tar -x` pays most, with 16 to 26% more CPU time in the node, because the ancestors of each new file are changing too. A node that
kept its lease across its own changes would avoid that, but the first create of any other node would then need a recall.

In 15 directories that another node was polling, the first `open(O_CREAT)` took a median of 5.7 ms instead of 2.2, and at most 9.1.
The second took 1.2 instead of 1.6.

## What failed

- The waiter at first left an expired lease's key for its next attempt to delete. An `unlink` releases the turn of its file during
  a long wait, so it queued again and waited again, until the fence. The waiter now deletes the key as soon as it expires.
- A change conflicted with the lease that its own path walk had just started to take. It now stops or awaits that probe.
- `rm -r` was no longer recognized as the only writer of a directory, because the stored time exceeds the node's timestamp by some
  nanoseconds. That test now compares revisions.

## Checks

The simulation follows the stored times at each commit. It finds a stale `stat` within 10 seeds without the recall, and equal
times within 10 without the second key.

## A lease across a node's own changes

`micromamba create` of 9,940 entries made 145,000 store reads, against 41,000 on 0.3.0. It calls `stat` on full paths, and `/proc` does not show which
component a GETATTR is for, so each ancestor that had just changed cost a read.

| Option | Verdict |
|---|---|
| Compare the directory with the last component of the caller's path | The path can be stale, and the result would be wrong times |
| A read lease on the times | Every other node's create would wait up to 20 ms |
| Take the lease when a probe finds that the last change was the node's own | In a shared directory that is true by chance, and each wrong guess stalls all creators for a recall |
| **`mkdir` takes the lease, and any lease outlasts its holder's changes** | No further commit, and two key writes for each directory. After a recall of such a lease, the node takes none for 10 s |

A change is conditional on the revision of the lease's key, and so is a shared touch, so a paused change cannot commit under a later lease. It makes the times
unknown and withdraws them from the kernel before its commit. The next `stat` reads them once.

The lease excludes all other nodes' changes of entries, which gives two more caches:

- A directory that was created with it has a Bloom filter of its names, so the lookup before a create needs no read. A set would need a bound.
- A listing of up to 64 entries that is not older than the leased times is current. A walk has usually read it ahead.

| Store reads | Before | After |
|---|---|---|
| `micromamba create` | 145,120 | 15,895 |
| `tar -x`, for each entry | 1.4 | 0.6 |
| `cp -a` | 2.0 | 0.4-0.6 |
| `rsync -a` | 9.6 | 4.2-6.1 |

The counts include background reads. Two fault tests had waited for any time lease of a new directory, which the creator's now satisfied. They wait for the reader's.
