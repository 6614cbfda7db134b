# Cold keys

**Problem.** A key outside the cache cost a Pebble read inside the serial apply loop, about 50 µs even from the page cache,
and every later write waited for it. No benchmark showed this, because each touched only keys that it had just written.
`store bench --cold-files` now reads and deletes old files at random.

All figures are from three replicas over 80 million keys, with `--max-txn-rate 20000` and `store bench --cold-files 40000000
--batch 8 --reads 1 --rate 15000`, which deletes 3,750 old files a second. The machine had 32 cores at a load average of 80 to 170,
the state was in the page cache, and replicas and generator ran at nice -15. One run each.

| 30 s | Write p50; p99; longest, ms | Read p99; longest | Disk reads in the leader's apply loop |
|---|---|---|---|
| 0.3.0's store | 16; 244; 436 | 14; 93 | 223,800 |
| Loading before apply | 5.1; 40; 93 | 4.6; 25 | 4,800, probably from the replay at the start |

The second row also has the [cheaper wake-ups](store-commit-path.md#futex-waits-and-time-slices).

## Options

| Option | Assessment | Built |
|---|---|---|
| Overlap the reads of a group of entries, before the loop runs it | The log's order is fixed by then, so warm writes still wait for one read | On followers |
| Hold a cold write back before it is proposed | No other write waits. Each key is searched once more | On the leader |
| Send the leader's results to followers | They would need no read, but the log would change, and with it the rolling upgrade | No |
| Cache what each read has found | It saves the leader's second read, 9% of its CPU time here, but a scan would flush the cache | No |

A load runs on a view, without the engine's mutex, and leaves its records in a queue that apply drains. It is valid wherever the cache
still has an unknown gap and still refers to the same Pebble snapshot. Apply still reads whatever is missing, so no result depends on a load.

- The second search took 9% of the leader's CPU time and 15% of a follower's. Each node now has a bit for each slot with an
  unknown gap under it, so the search ends above recently written keys, and at the root of a small store. This was not measured alone.
- Two range deletions with one start, in one replayed group, left 16,700 reads in the loop: the shorter range kept the longer
  out of the cache. The longest is now inserted first.
- Readers took the engine's mutex after each checkpoint and after each 4,096 groups, because the view was dropped then. It is now
  replaced for as long as anybody reads. A reader's miss was loaded under that mutex too.

## Garbage collection

The leader marked for 40 to 370 ms, and a follower for 25 to 55. I had expected to need nodes without pointers. A heap profile showed
60 to 87 MB of tree nodes in the leader and 19 MB in a follower: a node that waits for reuse keeps an old version of its subtree
alive. The free lists are now dropped every 256 views, and the watch history reuses its chunks. One replica on an empty store, both builds
side by side, then marked for 21 to 25 ms in place of 20 to 36. Records and log entries have no pointers, so they stay on the heap.

## The rate limit

A heartbeat is a read and a lease renewal, and `--max-txn-rate` delays neither. `TestRateLimitDoesNotDelayHeartbeats` passed without a change.

## Ten minutes

| Build | Write p50; p99; longest, ms | Read p99; longest |
|---|---|---|
| b091eca, before the change to the free lists, over gRPC | 5.8; 99; 397 | 12; 91 |
| aab75b9, over the frame protocol | 9.6; 89; 305 | 13; 97 |

In the second run the leader marked for 18 to 178 ms, with a median of 66, and the followers for 14 to 135. Its apply loop
read the disk 4,071 times, with the replay at the start and before the fix for overlapping ranges, against 932,000 writes that were held back. The followers' apply was busy 78% of the time.
