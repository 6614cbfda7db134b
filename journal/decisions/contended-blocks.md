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

## Compactions that blocked each other and their appenders (E53)

That bound was not enough: in seed 11777 at 57f357df, no client's call returned for over 2 minutes. The trace and the goroutine stacks show no deadlock, but two causes that add up.

1. A compaction allocated one disk request at a time. Three nodes compacted an append of 288 blocks, and each kept its first 37 blocks while it waited for the other 256. Calls failed with `ENOSPC` although one compaction fitted.
2. A lock request kept its ticket through that wait, for 35 to 50 s. An appender that had reserved some of the blocks was queued behind it. The appender's own ticket went into another failing compaction, and it then queued again to reopen the gate.

| Option | Result |
|---|---|
| Reserve all blocks of a compaction before its first write | Chosen. `TestConcurrentCompactionsDoNotSplitTheFreeBlocks` got `ENOSPC` after 33 to 42 s in 5 of 5 runs, and now succeeds after 4 to 5 s |
| Release the ticket at any shortage | Not built. On a nearly full volume most compactions wait briefly for another node's areas, so appenders could starve a lock request |
| Release it once the allocator repeats its wait, and let an appender reopen the gate at that point | Chosen. In `TestCompactionLetsAQueuedAppenderPublish`, the `close` took 31 to 41 s or the lock request got `ENOSPC`, in 8 of 8 runs. Both now succeed within 9 s |

The third option was measured together with the first. The seed does not replay after a change of the code, so 1,000 seeds ran with a small volume, one file name and more appends.
Without the change, five had a gap of at least 45 s between two calls, the longest 115 s. With it two had one, of 68 s each, and both were evictions of a node with a retained store to a mapping.
