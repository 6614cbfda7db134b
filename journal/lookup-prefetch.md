Status: current.

# Lookup prefetch

## Problem

The kernel locks a directory during each LOOKUP, and during the commit of an unlink or rename. A published file took three reads and one
commit under that lock. With a round trip of 17 ms, three mounts published 42 files/s in one directory.

## Design

The GETATTR of the permission check precedes the lock. The node reads the caller's path there, and reads the name from the store.

| What lets the result answer the LOOKUP | Verdict |
|---|---|
| Evidence that it is the same call | Not built. A call can end between the two requests, and its thread can start an equal one |
| **A read lease** | Chosen. Hints then affect only speed. It needs leases on absent keys, and a read near the call's turn |

A queue of 32 calls lasts 300 ms at that round trip, and a lease at most 50 ms, because each new leader waits it out. So the node mirrors the kernel's
queue, predicts each turn from measured hold times, and reads the next names during the current commit.

## Gains

Three mounts and three replicas on tmpfs, `bench publish --median-size 2KiB --mean-size 3KiB --retention 1s --duration 5s`, saturated. A TCP proxy
delays the links of the nodes, but not those between replicas or to the disk. The five variants of one build ran at the same time on 32 cores. Files/s in three runs:

| `--directories 1 --workers 32`; a read takes | 0.4 ms | 6 ms | 17 ms |
|---|---|---|---|
| None of the three | 910; 903; 836 | 117; 122; 124 | 38; 42; 44 |
| Renewal alone | 921; 924; 846 | 110; 122; 124 | 40; 40; 43 |
| Closing lease alone | 903; 911; 851 | 114; 121; 121 | 40; 39; 44 |
| Prefetch alone | 1,036; 1,045; 964 | 251; 289; 258 | 100; 74; 112 |
| **All** | 1,019; 1,048; 950 | 267; 269; 323 | 110; 81; 75 |

| 256 directories, 16 workers | 0.7 ms | 6 ms | 17 ms |
|---|---|---|---|
| None of the three | 1,562; 1,809; 1,637 | 600; 586; 653 | 220; 247; 261 |
| Renewal alone | 1,610; 1,683; 1,648 | 578; 620; 687 | 258; 248; 235 |
| Closing lease alone | 1,619; 1,666; 1,709 | 631; 622; 674 | 231; 240; 241 |
| Prefetch alone | 1,566; 1,679; 1,547 | 754; 756; 855 | 329; 316; 312 |
| **All** | 1,490; 1,663; 1,589 | 759; 752; 847 | 330; 338; 327 |

- In one directory, about 0.14 of a file's 3.2 lookups still wait. The price is keys that are read again: 6 to 25 queries for each file, in 2.3 to 4.7 requests.
- Where the lock is not the limit there is no gain, but a loss of 3 to 8%. At 250 files/s for each node on an overloaded machine, the three cost 3 to 5% of node CPU time.
  In these runs one overlap made a directory contended for 1 s. That is now the time of 16 calls, which prefetches 1.0 names for each file instead of 1.8 without a
  delay, gains 4% there, saves 1.4 to 2.6% of node CPU time, and changes nothing beyond the noise at 6 ms.
- Reads for each file with 256 directories and no delay: 3.85 before, 3.33 with none of the three, 3.23 with the closing lease, 3.67 with all. The first
  step includes the changes under "Found on the way" and unrelated ones, which were not measured apart.
- Renewal trades 0.2 reads for 0.2 committed operations by itself. With prefetch in one directory, where a lease is old at the `open`, operations fall from 4.1 to 3.1-3.3.
- With leases of 20 ms plus three round trips, operations at 17 ms were 3.7-4.4 against 5.5-6.0 in the older build, because fewer opens subscribe.

## Found on the way

- Both ends counted writes in hashed buckets, and one false conflict refused the leases of a whole batch. Grants are now per key, and buckets have tags: with 1,000 pending writes in
  1,024 buckets, 4 of 1,000 other keys conflict.
- Deleting old files looked like a scan, and read the directory's times 0.2 to 0.3 times for each file, although the node had just changed that directory.
- The kernel admits all waiting readers together, and a running thread can take the lock before a woken one. Assuming strict order left 0.4 to 0.55 misses for each file.
- Prefetches that queued behind two other reads missed 94 of 384 lookups in virtual time at 15 ms, and 15 with requests of their own.
- Reading every name on arrival too halved the misses, for 2 to 4 more requests for each file. It gave 286 and 277 files/s against 241 and 212 at 6 ms, but
  70 and 74 against 90 and 99 at 17 ms. Not kept.

## A late subscription

An `open` used to return with its subscription still in flight if its lease had under 10 ms left. It now renews or subscribes first. But a node that
is cut off after the `open` still misses the end of the lease. With 100 ms of lost requests, another node's `close` returned while this kernel had the old size, which it
corrected afterwards.

[late-subscriptions.md](late-subscriptions.md) has the fix.
