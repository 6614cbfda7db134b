Status: current.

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
| Cache what each read has found | It saves the leader's second read, 9% of its CPU time here, but a scan would flush the cache | From the second read of a key on |

A load runs on a view, without the engine's mutex, and leaves its records in a queue that apply drains. It is valid wherever the cache
still has an unknown gap and still refers to the same Pebble snapshot. Apply still reads whatever is missing, so no result depends on a load.

- The second search took 9% of the leader's CPU time and 15% of a follower's. Each node now has a bit for each slot with an
  unknown gap under it, so the search ends above recently written keys, and at the root of a small store. This was not measured alone.
- Two range deletions with one start, in one replayed group, left 16,700 reads in the loop: the shorter range kept the longer
  out of the cache. The longest is now inserted first.
- Readers took the engine's mutex after each checkpoint and after each 4,096 groups, because the view was dropped then. It is now
  replaced for as long as anybody reads. A reader's miss was loaded under that mutex too.

## Through the mounts

`bench publish --cold-read-share 0.1 --cold-delete-share 0.1` overloaded 8,000 files/s on 40 million files. I expected the store's compactions, but the nodes' counters showed
the cause. Four lookups in ascending order count as a scan, and random names form such a run often. Each locked up to 64 subdirectories and read their entries,
and the next deletion in any of those had to recall the lock. Now the batch starts at the previous name, and subdirectories are locked only if the two names are nearly adjacent.

An unknown directory also cost three reads: its entry, its attributes, and those again for the permission check. The entry has the record, and its read lease now answers both.

| One of 16 nodes in 20 s, with 450 each of new files, cold reads and cold deletes among 12 million | Before | With both changes |
|---|---|---|
| Recalls | 209 | 18 |
| Operations; commits | 7,802; 3,603 | 2,779; 2,243 |
| Queries; reads | 13,832; 7,291 | 5,213; 4,211 |

The store now caches a key at its second read, which keeps directories and skips files, and its handlers start with a grown stack, whose growth had been a fifth of a Pebble read.
Those two were not measured alone. With all four, on 10 million files, 48 mounts and 32 quiet cores, with both shares at 0.1, in alternating runs of 5 s:

| | Now | 0.3.0 |
|---|---|---|
| Saturated files/s | 9,200; 9,826; 10,071 | 7,917; 7,847; 8,439 |
| Writer p99 at 5,000 files/s, ms | 23; 16; 18 | 40; 19; 32 |
| Cold read p99 | 10; 8; 8 | 19; 10; 14 |
| Cold delete p99 | 15; 11; 12 | 66; 34; 47 |

`bench populate` built those volumes at 145,000 files/s, against 208,000 with 0.3.0, which still had parallel apply.
Profiles on a shared machine showed no simple gain. At 62,000 files/s, apply used a quarter of a core on the leader. The command uses 36 µs for each file,
a third of it in the committer, with no single hot spot. For 600,000 files on 8 cores, 8 incarnations of 400 workers reached 119,000 and 110,000 files/s,
16 of 400 reached 103,000, 8 of 1,000 reached 95,000, and 32 of 200 reached 106,000, so the defaults stay.

## Followers that fall behind

Two attempts to measure 40 million files on 32 quiet cores failed, because `up` timed out after `bench populate` and `down`. Only the second kept its logs.
`populate` had run at 95,000 files/s, and `bench publish` then saturated at 5,700. One follower restarted with 91,410 of 201,772 entries applied, after 70 s. The other
had not read its log by then. Raft acknowledges an entry once it is logged, so nothing bounded that backlog. I infer that it passed `GOMEMLIMIT`, and that the collector took the time.

A follower now delays its appends while 128 MiB are committed and not applied. Dropping them instead was not built, because the leader would have to probe and resend.
A test that pauses apply fails without the bound. The natural lag never appeared on a shared machine, where `populate` reached only 45,000 files/s even with a follower
pinned to one core.

With the bound (4e6664d, one run, 32 quiet cores), `populate` built 40 million files at 144,000 files/s, the same rate as for 10 million. Just afterwards the followers
were 187 and 2,277 entries behind, and no replica had passed 3,077 MiB. `down` took 2 s and `up` 5.7 s. The volume then held 9,000 files/s for 10 minutes with a writer p99 of 37 ms,
and for 15 s with both cold shares at 0.1 with 36 ms. It saturated at 13,000 without them.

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
