Status: current.

# What a published file sends to the store

## Problem

A file cost 3.7 store reads and 11 key writes, against targets of 3 and 7, and the nodes used 1,280 µs of CPU time for it, against 800.
All three targets are still missed.

## Counts

A temporary build decoded each request and response in the nodes. `bench publish --retention 2s` on 48 mounts and 32 cores, at 385f3b9, one run each:

| For each file | 8,000 files/s | Saturated, 10,400 |
|---|---|---|
| Read requests; queries in them | 3.41; 3.72 | 3.19; 3.79 |
| Requests for entries | 3.18 | 3.00 |
| Probes of directory times | 0.08 | 0.06 |
| Heartbeats, recalls, horizons, pins, orphan logs, quotas and rarer requests | 0.15 | 0.13 |
| Commits; operations in them | 2.33; 3.27 | 1.66; 3.44 |
| Key writes | 12.2 | 11.7 |
| Inode; entry | 4.1; 3.2 | 4.1; 3.2 |
| Sequence key; directory times | 2.3; 2.1 | 1.7; 2.1 |
| Spills, merges, horizons and locks | 0.5 | 0.6 |
| Compares | 18.6 | 17.4 |
| Bytes of commits; of reads; of all responses | 2,060; 220; 760 | 1,940; 220; 740 |

The lookups of the create, the reader, the unlink and a tenth of renames are 3.1 queries. The compares are 2 for each commit, 4 for the create,
2 for the close, 6 for the unlink and 1 for the reclamation.

## Work that grows with the latency

An open file had to subscribe 10 ms before its read lease ended, so a timer renewed the lease about 15 ms after the lookup. That dated from before the
store reported former holders. With that report the lease may expire, so the subscription now follows after four lease durations.
12 mounts on 8 cores of a busy machine, one run each:

| Renewals; subscription operations for each file | 1,500 files/s | 16 workers | Overloaded |
|---|---|---|---|
| e4d441f | 0.41; 0.14 | 0.48; 0.18 | 1.28; 0.60 with 64 workers |
| **No renewal by a timer** | 0.02; under 0.01 | 0.15; under 0.01 | 0.38; 0.02 with 48 workers |

A notified reader must subscribe before it acknowledges. Otherwise the second append to a file with hard links misses it.

An `open` whose lease had ended over 50 ms ago, or whose renewal expired in transit, still committed a subscription. On separate machines an overload thus
raised the operations from 3.1 to 4.4. It now renews for 500 ms. A read that began after the reader was counted defers the subscription even if its lease has ended, because
each later notification finds that reader. This was tested, but not measured.

Prefetches still grow: with 48 workers a file had 7.5 queries, in 3.3 requests. The p99 of 900 ms at 10,000 files/s needs no feedback
as its cause, since that cluster saturated at 9,950.

## Node CPU time

48 mounts in one cluster on 32 cores, in random order. 16 ran e4d441f, and 8 each further row, which includes those above it. The two halves of the 16 differed by
up to 2.7% in a run. µs for each file in three runs of 12 s:

| Change | 8,000 files/s | Own change | 16 workers | Own change |
|---|---|---|---|---|
| e4d441f | 1,560; 1,548; 1,522 | | 1,416; 1,232; 1,247 | |
| No renewal by a timer | 1,542; 1,526; 1,501 | -1.3% | 1,425; 1,234; 1,249 | +0.3% |
| Keys and values in the operation's memory; no map in a batch, no channel for its sender, and no query for its outcome; one object for a small write buffer | 1,512; 1,525; 1,512 | -0.4% | 1,386; 1,221; 1,223 | -2.0% |
| Reused tasks and goroutines, the inode's hot fields together, and half as many passes of reclamation | 1,491; 1,485; 1,485 | -1.9% | 1,371; 1,191; 1,201 | -1.8% |
| [More lanes](commit-lanes.md), with a budget of 12 ms | 1,475; 1,513; 1,485 | +0.3% | 1,412; 1,214; 1,213 | +2.0% |

On the busy machine the first change had saved 3 to 6% at saturation. Heap objects for each file in `vfs`, `kv`, `meta`, `lock`, `alloc` and `quota` fell from 75 to 41, and
in all packages from 106 to 74. Those six packages had a fifth of a node's profile. Their largest function had 1.1%, and all others under 0.4%.

## Not built

To price key writes, a build stored each version of an inode under a second key in random intervals of 250 ms: three more puts and one more deletion for each file.
That cost 2.0% of the rate with 4 workers and 4.6% with 16, and added 6% to the writer's median at 8,000 files/s. The standard errors are at most 1.6, 2.7 and 3.6.
So a key write is worth about 1% on one machine. It is worth more where the leader's apply is the limit.

| Option | Saves | Verdict |
|---|---|---|
| No inode key for a file with one name, and its orphan's record in the log | 4 writes | The only way near 7, since entries, sequence keys and directory times take 7.0. A read by number would need the name or a search of all logs, and `fsck`, snapshots, quotas and `migrate` a join |
| The unlink deletes the inode | 1 write, 1 compare | A descriptor that is open only for writing has no key or lease, so nothing shows that the file is closed |
| A directory's time is written only after a `stat` has read it | Up to 2 writes | That `stat` needs a commit, and the time of the last change is unknown |
| One guard key for a directory's record, time lease and children lock | 3 compares | All compares had a sixth of the leader's apply, and these keys are hot |
| ENOENT without a read if `/proc` shows `O_CREAT` and `O_EXCL` | 1 read | A symbolic link can make the name an inner component of the path, for which that answer is wrong |
| `close` publishes on the goroutine of its request | 1 of about 26 hand-offs | A signal could no longer end its wait for a quorum |
