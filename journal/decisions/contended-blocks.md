Status: built. A wait for space is repeated while the volume has the blocks, and preallocations or shared appends compete for them.

# Contention for the last free blocks

## Problem

A write that fit got `ENOSPC` beside concurrent rewrites of preallocations (E15), or beside the compaction of a shared log (E20). Each competitor takes the free
blocks, or a part of them, and returns as many later. A wait for reclamation is bounded, and could miss every chance.

## Options

| Option | Result |
|---|---|
| A lock that lets one node at a time use the last blocks | Not built. It needs a new key, and a recovery from its holder's death |
| Repeat the wait whenever the unreferenced blocks suffice, after up to 1 s | E15's test failed 2 of 20 runs, and 24 writers on a full volume waited up to 22 s for their `ENOSPC`, against a limit of 5 s |
| Repeat it only on a volume with preallocations or uncompacted appends, release the node's unreserved areas, and let the random delay grow | E15's test passed 100 of 100 runs, and failed 10 of 10 without it. E20's failed 2 of 269, and 2 of 172 without it |
| Also repeat it for 30 s after the last append was seen | Chosen. E20's test passed 265 of 265 runs |

The traces of three failures of E20 showed why the third option missed them: the overwrite got `ENOSPC` with 100 of 512 blocks unreferenced, just after the last append had been compacted.
The likely owner is another node's compaction that had lost its race. At a failure rate of 1%, 265 runs pass by chance in 7% of trials, so that count alone is weak evidence.

## Cost

If another node has reserved the blocks for long, such a write waits through five more rounds, about half a minute by estimate, for its `ENOSPC`.

The end of shared append mode repeated that wait up to four times, while the nodes with the reservations were queued behind it. In one simulated run no call returned for
three minutes. It now starts no repetition after 25 s, and the longest gap of that run is 69 s.
