Status: current, and extended by [reserved-holes](decisions/reserved-holes.md) and [contended-blocks](decisions/contended-blocks.md).

# Extent maps and space accounting

None of the rejected options here was built. The figures are estimates made before the code.

## Chunks on a fixed grid

Byte-granular extents need a checksum that survives a partial overwrite, so several extents share one
stored chunk and its blocks need reference counts. A log of 100-byte appends has 40,000 extents in 4 MiB,
so a defragmenter is needed too.

With a grid of 64 KiB chunks, a page of the map never has more than 64 entries, and each block has one
owner. A chunk keeps its stored length apart from its valid length, so truncation needs no disk I/O and
works on a full volume. The price is that a 4 KiB overwrite reads and writes 64 KiB.

The first design staged maps that are too large for one transaction. Publishing whenever a buffer reaches
1,024 chunks or 64 pages removes that case: each publication is still a state that the file had. Only
truncation can touch any number of pages. It publishes the size at once, and frees the pages afterwards
under an orphan key that survives a crash.

## Logs and one merger

The first design had each area's owner merge the frees into its bitmap.

| Option | Cost at 30,000 files/s |
|---|---|
| Rewrite the area's bitmap in each batch | Up to 4 KiB for each commit, and a batch's operations fail separately |
| Record reservations, and find out after a crash what was used | A scan of all inodes for each crash |
| One free key for each area touched, merged by its owner | A node deletes files from about 100 areas in each half second: 10,000 keys/s, and one overwrite can exceed the limit of 128 operations |
| Each node merges its own log by compare-and-swap | The same 10,000 bitmap updates/s, with conflicts |
| **One allocation key and one free key for each operation, merged by one node** | Each touched bitmap is written once in each pass |

A first version of the last option made each merge transaction atomic over whole records, at most 48
areas at a time. That would have rewritten each bitmap once for every node, about 4,600 writes in each
pass. Applying records idempotently in two phases avoids it. The stored free bound makes a pass finish
interrupted frees before it merges any allocation, which is the only order in which a repeated free
could clear a block that is in use again.

Owners never see frees. They use an area up, release it, and claim the next, so the bitmap has one
writer and an owner's memory never needs an update.

## Pins

A pin for each open would add two key writes to each read. A hold on the read horizon costs nothing, and
the horizon lags by one interval so that an open can still take a hold at the revision of the lookup that
preceded it. Only files that stay open for two maintenance passes get a pin.

## When a volume is full

A write used to wait 15 s for freed space. An hour's fault run got ENOSPC 36 s after the file that filled the volume was
removed, because faults on five nodes had stalled the horizon without a break.

| Option | Outcome |
|---|---|
| A longer timeout | Rejected: any value can be exceeded, and beyond 30 s a recall evicts the waiting writer |
| Wait while any free or orphan exists | Rejected: an open deleted file or a stream of overwrites would block a write on a full volume forever |
| Wait for the orphans, frees and released areas that existed at the start, in that order | Chosen. Orphans that a member has pinned do not count |

The timeout had hidden three dependencies. A fold and an open each held the read horizon while they could wait for space,
which is now a deadlock, so both hold it only around their reads. A holder that waits for space rewrites its recall keys,
and the waiter evicts only a holder that has not done so.

A publication cannot be interrupted without losing its buffer. So an `O_SYNC` write, and any write while the node is
already waiting, waits before it has an effect. The one buffered write that first runs out of space, and a `chmod`,
truncation or unlock that publishes a buffer, still wait without regard to signals.

The first version made later writes wait only after a second. A stream of 4 KiB writes filled its eight background writes
before that, and then ignored signals.

`dd bs=1M` on a full 256 MiB volume with two nodes gets ENOSPC after 5.0 s, against 4.3 s before (two runs each, 8 cores). That
time goes to waiting for the owners of areas.

## Many writers on a full volume

24 writers on three nodes filled 512 MiB, and each went on until its third ENOSPC. A failed write frees its buffer's blocks,
the next writer claimed them, and its wait for the owners of areas then began again. Single runs on a loaded machine:

| Change | Slowest failing 4 MiB file |
|---|---|
| None | 23.4 s |
| The rounds of that wait survive a claim, and count for writes that start up to 1 s after it. A pending deletion resets them | 11.8 s; the others 6.2 s |
| A round of that wait ends when the owners have rewritten their horizons, not when those have passed its start | 3.8 s; 4.6 s |

A round by the horizon's value took 1 to 1.5 s, so a count that was safe at the short end was slow at the long end.
Appends with `fsync` leave frees pending, which are reclaimed first. Their slowest call fell from 25.9 s to 6.9 s, which misses the aim of 5 s.

Shrinking a shared log compacted its appends first, which needs space. It now deletes the appends beyond the new size and
lowers the valid length of the last one. The rewritten key has the highest revision, so the order holds.

## fallocate

| Option | Outcome |
|---|---|
| Refuse the default mode | Rejected, not built. `fallocate -l` and musl programs would fail, and glibc would write a byte to each block, after which the real write needs new blocks anyway |
| Hold blocks for the file | Rejected, not built. Nodes allocate without the store and do not know for which file they claim an area, so every write would need a shared budget |
| Record large promises, and subtract their unwritten part in later calls | Built first, and removed. It cost writes nothing, but writers that do not preallocate could still take the space |
| Allocate chunks without valid data | Not built. A write replaces a chunk with new blocks, so it would still fail on a full volume |
| A floor of free blocks in each claim of an area | Not built. It has no overshoot, but needs a second pool of areas in each node, and one disk write serves several files |
| **Ranges in the inode, whose unwritten blocks count in the usage** | Chosen. The credits of [quotas](quotas.md) are the shared budget, so a volume with free space pays nothing |

Credits assume that free space shrinks no faster than the disk writes, which one `fallocate` breaks. So a large one is published, then checked against
the exact usage, and withdrawn if it does not fit. If little space remains, it first waits 1 s, in which each node
drops its credits and publishes its buffers. A node that is paused for that second keeps its credit and buffers, or writes without a limit until its next poll.

Root's limit was at first 99.5%. Nine `dd` on three nodes then overshot it by 1.6 of the 2.5 MiB that a 512 MiB volume kept, so small volumes keep more.
