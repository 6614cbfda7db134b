Status: current.

# Executing writes in the store

**Problem.** A file waits for two commits in series. Under `bench publish` on 48 mounts, each spent 3 to 11 ms in the leader, although a synced write takes
0.3 ms on an idle disk. On separate machines, the apply loop ended throughput near 23,000 files/s.

## Method

A build outside the repository wrote a timestamp for each stage of each entry to shared memory, and read its settings from there, as in
[tuning.md](tuning.md). A script drew new settings every 160 ms, and a regression gave each effect. "Large" is 48 mounts on 32 otherwise idle cores.
"Small" is 16 saturated mounts on 8 cores of a VM at a load average of 200. Figures of separate runs differ by 30%, so only those within one run compare.

`go test ./internal/store/state -run none -bench Replay -replay-log DIRECTORY` applies a copy of a replica's log. It shows instruction counts, but a file takes
12 µs there and 30 to 50 in a cluster, so it could not judge any change to cache misses.

## The stages of a commit

Mean and p99 in ms, large, one run each.

| Stage | e4d441f, 8,000 files/s, 3.9 cores of steal | d33b2a5, 8,000 files/s, 1.2 | 10,000 files/s, 1.3 | 4 workers, 7,500 files/s, 0.7 |
|---|---|---|---|---|
| Wait for the previous log write | 2.5; 11.4 | 1.2; 7.5 | 1.4; 8.6 | 0.7; 2.8 |
| Quorum | 4.8; 15.1 | 2.4; 9.4 | 2.8; 10.7 | 1.5; 3.8 |
| Of that: until the follower starts to write | 1.8; 6.4 | 0.9; 4.1 | 1.0; 4.5 | 0.45; 1.8 |
| Its log write | 2.1; 9.8 | 0.9; 5.7 | 1.3; 7.5 | 0.7; 2.3 |
| Its acknowledgement | 0.5; 3.5 | 0.4; 2.5 | 0.3; 2.4 | 0.3; 1.9 |
| Wait for apply | 0.7; 4.5 | 0.4; 4.2 | 0.4; 3.4 | 0.25; 2.1 |
| Apply | 1.9; 6.4 | 0.2; 2.9 | 0.2; 2.1 | 0.1; 1.2 |
| Responses | 1.0; 4.9 | 0.6; 2.9 | 0.6; 2.9 | 0.5; 2.1 |
| **All** | 10.9; 27.7 | 4.8; 18.5 | 5.4; 19.8 | 3.1; 6.8 |

No write waited for a read lease. The garbage collector marked during 0.1 to 0.3% of the commits.

With all changes below, in another run with 2.5 cores of steal, the mean at 8,000 files/s was 3.5 ms and the p99 8.8: 0.9 for the previous write, 2.0 for the quorum, 0.2 for apply
and 0.4 for responses. Three more loads of that run had a p99 of 33, 11 and 9.4, at 5.6, 3.4 and 2.6 cores of steal. I had blamed checkpoints for the tail. The commits of the load with a p99 of 8.8, by what overlapped them:

| During | Share, % | Mean; p99, ms |
|---|---|---|
| Over 2 cores of steal. No other row has these | 53 | 4.0; 9.7 |
| Nothing | 28 | 2.8; 6.5 |
| A write of a Pebble table | 13 | 3.1; 7.3 |
| Its `fsync` | 2 | 3.2; 7.7 |
| An eviction | 4 | 2.9; 6.8 |
| The preparation of a log segment | 7 | 2.8; 6.9 |
| Marking by the garbage collector | 0.1 | 6.0; 8.0 |

Pausing in flushes, as in compactions, changed nothing. While the logs grew, 72% of the slowest commits had overlapped the zero fill of a segment, which ran 8% of the time.
The fill is now spread over the life of the previous segment. That was not measured alone.

## Execution during replication

| Option | Assessment | Built |
|---|---|---|
| Execute when the entry is proposed, and publish at its commit | Hides execution behind the log writes. The log is unchanged | Yes |
| Execute on arrival, and log only the writes | A third of the bytes, but execution precedes the log write, and each entry needs a lock on the tree to end | No |
| Several log writes in flight | Halves the first stage for twice the entries and flushes. Recovery could no longer tell a torn write from corruption | No |

The tree has versions, so a speculation is a version that no reader has got yet. `Engine.Apply` publishes it if index and term match, and otherwise
reverts it. Each checkpoint reverts too: a speculated deletion leaves no tombstone for a key that the checkpoint is about to save. Entries that grant or revoke a lease are not speculated.

The first version gave an entry to apply as soon as it was committed. The following entries then missed their speculation too, a fifth of all. Apply now waits for the speculator.

## Each change by itself

Percent. The standard error is 0.8 in the large run with 3 workers, which is the default here.

| Change | Mean commit | Replicas' CPU | Files/s | Other | Kept |
|---|---|---|---|---|---|
| Execution during replication | -13 | -0.8 | +4.5 | p99 -11 | Yes |
| No parallel apply (8,000 files/s offered; errors 2.7 and 1.3) | +2.5 | -4.0 | | | Yes |
| Followers get the outcomes of compares | +0.7 | -1.6 | -1.2 | Their execution -30 | Yes |
| Prefetch of the read lease buckets | +1.1 | +0.8 | -0.1 | Accepting a write -6.5 | Yes |
| A second goroutine sends half of a group's responses | -4.7 | +1.8 | -0.2 | | In groups of 8 |
| A goroutine flushes the deferred follower | +0.7 | +0.3 | -0.1 | | Yes: it bounds a stall of an event loop |
| No compression of entries | -3.6 | +0.1 | +0.9 | | No: slow networks need it |
| Never; always defer the third replica | -2.1; -0.4 | +2.8; -1.7 | +1.0; -0.2 | | No |
| 1.2 ms between entries | +4.7 | -4.7 | -5.6 | | No |
| 3; 2 event loops instead of 6 | 0; -1.0 | -9; -17 | -1.1; -5.2 | | No |
| Those, polling for 150 µs before they sleep | +4.5; +1.3 | +3; -13 | -4.1; -6.1 | | No |
| A scheduler slice of 200 µs | -1.6 | +0.9 | +0.1 | | No |
| The loops renew their time slice | -0.4 | +0.6 | -0.1 | | No |
| Responses in groups of 8, not all on one goroutine (4 workers; errors 1.3 and 0.8, as in the next rows) | -8.4 | +2.7 | +1.6 | Groups of 4 gain no more | Yes |
| Copy only the modified tree node, not its path | -4.0 | -1.0 | +1.5 | Leader's execution -15, against paths whose nodes were not reused | Yes |
| Advance all searches of an entry together | -2.4 | +0.5 | +1.2 | Execution: leader -5, follower +8 | Yes, see below |
| Prefetch the leaves that copies will use | -1.2 | +0.8 | +0.5 | Leader's execution -2 | Yes |
| A reader prefetches each node | +2.0 | -1.2 | -0.3 | Reads -5 | Yes |
| At most two entries wait for the speculator | +2.3 | -0.4 | -0.8 | Not measured in overload, for which it is meant | Yes |

Removing parallel apply costs capacity for large transactions where cores are idle: `store bench --batch 8` saturated 32 cores at 58,000 files/s against 72,000, in one run each.
It also made a follower's search for cold keys serial. Followers then fell far behind under `bench populate` on 32 cores, so that search is concurrent again.
That cause is not proven: in 33 s on 8 cores with a small cache, no build's followers lagged.

A faster key hash, and prefetching in the search of all leases for a deleted range, were not measured alone.

## Cache misses

Two thirds of the leader's execution were loads: of tree nodes, of records, and of requests that another core had parsed. In 256 MiB a dependent load took
470 ns on this VM, and 10 ns when 64 overlapped. I expected to halve execution by advancing all searches of an entry together.

| Variant, small | Leader's execution | Follower's |
|---|---|---|
| All searches together, then each again | -17% | +11% |
| Each distinct key once, leaving its path as a hint; a node search without branches | -21% | -11% |
| A reader prefetches all lines of each node | Reads -8% | |
| Copy only the modified node, not its path (two clusters side by side) | -4%; reads -2% | +1% |
| Huge pages for the heap (side by side; not kept) | -2% | -4% |

A search costs 15 to 55 ns for each level even in the cache, and each prefetched line 10 to 14 ns, so the second pass uses up much of the gain. On 48 separate machines the leader went from 38 to 34 µs for each file
and a follower from 30 to 33, before the outcomes. So it gains CPU time only on a loaded machine. It stays because the leader's execution limits the rate.
Not prefetching inner nodes, fewer lines of a record, smaller groups and prefetching the parser's memory all gained nothing.

A hash index of point keys was rejected on paper. Inserts, deletes and range compares, 8 of a file's 25 operations, still need the tree, and readers would need a version chain for each key.
By estimate it halves execution, which is a tenth of the replicas' CPU time.

## What is left

48 saturated mounts, 12,400 files/s, 360 µs of all replicas for each file. That is no less than before: the threads that shorten a commit use what execution saved.

| Part | Share, % |
|---|---|
| The leader's socket writes and their encoding, about 20 µs each with the wake-up of the node | 21 |
| Its loops' polling and socket reads | 15 |
| Its parsing, reads and read leases | 15 |
| Execution: leader; followers | 10; 12 |
| Log writes of all replicas | 4 |
| The Go scheduler | 5 |
