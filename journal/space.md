# Extent maps and space accounting

None of the rejected options here was built. The figures are estimates made before the code.

## Chunks on a fixed grid

Byte-granular extents need a checksum that survives a partial overwrite, so several extents share one
stored chunk and its blocks need reference counts. A log of 100-byte appends has 40,000 extents in 4 MiB,
so a defragmenter is needed too.

With a grid of 64 KiB chunks, a page of the map never has more than 64 entries, and each block has one
owner. A chunk keeps its stored length apart from its valid length, so truncation needs no disk I/O and
works on a full volume. The price is that a 4 KiB overwrite reads and writes 64 KiB.

The design staged maps that are too large for one transaction. Publishing whenever a buffer reaches
1,024 chunks or 64 pages removes that case: each publication is still a state that the file had. Only
truncation can touch any number of pages. It publishes the size at once, and frees the pages afterwards
under an orphan key that survives a crash.

## Logs and one merger

The design had each area's owner merge the frees into its bitmap.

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
