Status: built. The fill of a writable page reserves the blocks and quota of a hole, or gives SIGBUS.

# Stores to the holes of a mapping

## Problem

FUSE sends no request for a store to a present page. Stores to loaded holes were lost on a full volume, after the last `close` without any error (L23), and on an
overcommitted one (E17). They also passed every quota (E18). On ext4 such a store gives `SIGBUS`.

## Options

| Option | Result |
|---|---|
| Admit fills from a credit, and renew it after a `syncfs` of the node's own mount | 0.5.0. A clean page used no block, so loading first and storing later had no bound. Without its mount point, the node stored 112 to 120 MiB under a limit of 20 MiB |
| Drop the clean pages at a limit | Tried for 0.5.0. It lost the data of direct reads into a mapping |
| Count loaded holes in the node's memory | Not built. Each node could use the whole remaining quota |
| Treat the fill as a `fallocate` | Not built. It takes a commit for each fill, up to 1 s near a limit, and outlasts the mapping |
| Reserve blocks in the node's areas, and publish their count in the inode like a buffered write | Chosen. The usage logs, credits and bounds of writes then apply unchanged. One node now stops at exactly its limit of 4 MiB |
| Also reserve a copy of each stored chunk that is filled | Not built. It would give `SIGBUS` to readers of a large database on a full volume. Those stores are [retained](retained-writes.md) instead, which closes E19 |

The reservation applies to fills through any descriptor while the node has the file open with `O_RDWR`, because pages belong to the file. Holes that were
loaded without one are dropped at the next such `open`. A refused readahead costs nothing, because the kernel then reads single pages.

## Costs

- A program that only reads a sparse file through `O_RDWR` is charged for its holes until the node releases the lock, and can get `SIGBUS`.
- `df` does not show the reserved blocks. After a crash, the charge stays until the file's next change.
- A renewal of the credit runs in the background, and delays a fill by 20 ms. Waiting in the fill could deadlock with a recall of its locked pages.

## Readahead near a limit

The first version let a readahead renew the credit, and so take all that remained of a quota. Under CPU load a sequential reader then got `SIGBUS` before its limit of 4 MiB, in 46 of 100 runs
of `TestByteLimitBoundsStoresToLoadedHoles`. The likely order, which was not traced, is that a later window was admitted after an earlier one had been refused. A readahead now uses only the current credit, which is at most half of the
remainder, and a single page renews it: 0 of 150 runs failed.
