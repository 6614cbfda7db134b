Status: built. At 500 members a claim reads a fourteenth of the owner keys. Few nodes still search from area 0.

# Many nodes search for areas at different offsets

## Problem

Each search listed all area owners, and every node took its candidates from the first 32 free areas. Both the listing and the lost claims grow with the node count:
490, 2,600 and 11,300 rows a second on 128, 256 and 384 mounts.

## Options

| Option | Result |
|---|---|
| A fixed offset for each incarnation | Not built. Three nodes would soon touch every area of a sparse disk file, and first writes into holes are slow |
| An offset range from the member count | Not built. Counting the members reads as many rows as the listing |
| **A range that follows contention** | It doubles after two lost claims in a row, or a search that passes 224 owners, and shrinks by an eighth with a search that passes under 16 |

A search first reads the owners of 256 areas, and the others only if it needs more. It wraps around, so `ENOSPC` still follows a look at every area.
On a fragmented volume all nodes find the same emptiest areas wherever they start, so the range also widens the choice among those within half of the best. That case is not measured.

## Measurements

`go test ./internal/alloc -v -run ClaimsOfMany -claimers N`, one run on a simulated store with a round trip of 1 ms. All members allocate one area at once, three times, and nothing is released.

| Members | Owner rows for each member, before | After | Longest first allocation, ms, before | After |
|---|---|---|---|---|
| 48 | 91; 178; 262 | 49; 124; 210 | 16 | 13 |
| 200 | 962; 1,730; 2,505 | 227; 360; 342 | 46 | 22 |
| 500 | 5,477; 9,687; 13,908 | 482; 769; 838 | 100 | 30 |

Widening from 128 owners gave 372; 665; 764 at 500 members, but 48 nodes can own that many, and would spread over the disk for no gain.
