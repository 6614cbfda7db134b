Status: built. The merger keeps up with 150,000 scattered frees a second on 160 TiB in the simulation. Space then returns minutes late.

# Scattered frees are swept in block order

## Problem

Deleting old files frees a few blocks in each of many areas, and each costs the rewrite of a bitmap of 4 KiB. On the bundled store, 150,000 frees took 0.07 s in 500 areas and 10.7 s
scattered over 16 TiB: about 8,000 bitmaps a second. A step held at most 2^20 runs, and wrote most bitmaps again, so the rate had a ceiling.
Worse, a repeated free is harmless only before the next allocation. So no allocation was merged, and no area released, until all frees up to the bound were finished.

## Options

| Option | Result |
|---|---|
| Delta records for each area, folded in at a claim | Not built. Blocks would be free but set in their bitmap, which claims, holds, usage counts, `fsck` and repair would all have to know. Scattered frees still need one key write for each area |
| Compressed bitmaps | Not built. It saves bytes only while areas are little fragmented, and no requests |
| Larger steps | Memory grows with the log, and allocations wait even longer |
| **One sweep for each bound, with a stored cursor** | The log is the delta record. Each bitmap is written once in a sweep, whatever the rate |

Every merge transaction already rewrites the merge state, so the cursor costs no write. It makes each free apply once, so a sweep can stop after 8,192 bitmaps and let the pass merge allocations.
A window holds at most 2^21 runs, and a longer log is scanned once for each window.

A state without a cursor keeps the old rule. An older release can have applied a free and crashed before deleting it, so its block can be in use again (`TestFreesWithoutACursorPrecedeAllAllocations`).

## Measurements

`go test ./internal/alloc -v -run ScatteredFreesDelay -cold-areas N -seconds S`: 150,000 frees a second on a simulated clock, with 3 ms for each request. CPU time is not simulated.
The figures are the longest logs, in seconds of records.

| Areas (at 128 MiB); duration | Frees before | After | Allocations before | After |
|---|---|---|---|---|
| 32,768 (4 TiB); 15 s | 9.4 | 10.0 | 3.9 | 2.1 |
| 131,072 (16 TiB); 150 s | 96, growing | 39 | 78 | 2.1 |
| 1,310,720 (160 TiB); 700 s | 644, growing | 380 | 614 | 2.2 |

## Open

- The rescans grow with the square of the log. The last run took 437 s of real time on a loaded machine, simulated store included, so 160 TiB at that rate may be near the limit of one core.
- `fsck` and an exact quota check [read the whole log in pages](../hundred-million-files.md#the-free-log).
- A continuous sweep writes an estimated 27 MB/s to the store. Pacing it would trade that against the length of the log.
