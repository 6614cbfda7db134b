Status: built. All nodes stop once, and the first join raises the version. This file was written afterwards, from the commits and [the specification](../../internal/meta/doc.go).

# Format 4, without a rolling upgrade

## Problem

In format 3 a mark depended on the inode's lock, or on a write by the failing node. After a crash or pause, `PROGRAM > tmp && mv tmp out` could therefore
hand on a partial file. [The fix](unfinished-outputs.md) lists each unfinished writer in the inode record, and takes the entry of a revoked incarnation for the mark (de348a10).

A node of 0.5 takes such a record for corrupt, because its decoder accepts no bytes that are left over. It would also write no entry for its own outputs, and answer no probe.

## Options

Only the last was built, so the others have no measurements.

| Option | Result |
|---|---|
| Keep version 3, and store the entries in separate keys that 0.5 ignores | Version 3 did that for open writers. The key is not part of the record that a lookup reads, and a node of 0.5 would still read and rename a partial output. The promise would depend on the oldest member |
| Enable each feature once all members support it | It allows a rolling upgrade. But each rule then needs its old variant, a test of both together, and a safe switch while files are open. [Such code](mixed-versions.md) had already weakened two checks of the store |
| Rewrite all records offline | The outage grows with the number of files, and snapshots and backups still need the old decoders |
| **Raise the version in the join, if there is no member** | One transaction, on [the gate of version 2](../restored-stores.md#the-format-gate). No record is rewritten: each new field has a flag, and its absence is the old meaning |

## What the version has

Since no old node can be a member, later changes before the release used the same number.

| Addition | Decision | Commit |
|---|---|---|
| The inode's writer section, and probe keys | [Unfinished outputs](unfinished-outputs.md) | de348a10 |
| `x` keys, for a call that fails after its node's end | [Marks before errors](marks-before-errors.md) | fa7d83db |
| The unreported writer, and the live incarnations of a snapshot | [Unreported losses](unreported-losses.md) | 8315da88 |
| Broadcast keys | [Broadcasts](broadcasts.md) | 710daab8, 8bdea98b |
| `q` keys, for a suspected member | [Silent members](silent-members.md) | 621d5c9e |
| `d` keys, for what a revoked incarnation keeps | [Retention](retention-after-a-fence.md) | |
| The inode's mapped holes | [Reserved holes](reserved-holes.md) | |
| Subscriptions of appenders, and `+` keys | [The position after an append](append-position.md) | cedd4a1a |
| 1,024 further member slots, in new volumes only | [Member slots](member-slots.md) | 193737fc |
| The content revision, and locks of only the content | [Reads that stay cached](reads-that-stay-cached.md) | d52c5c2d |
| `=` keys | [Shared rounds](shared-rounds.md) | 2de47c7c |
| The reservation of a contended `flock` | | 3e5fc3ca |

## Cost

- The volume is unavailable between the stop of its last old node and the first new mount, and there is no downgrade. The store's replicas still upgrade one at a time from 0.5.
- A converted volume keeps its disk layout, and so its limit of 192 members.
- Only two kinds of keys are converted, by package `migrate`: the append gates of version 1, and the open-writer keys of version 3 in a restored backup or snapshot.
- Programs from different commits before the release have the same version number, and nothing keeps them apart.

## Tests

`TestUpgradeIsRefusedWhileAnOlderMemberIsAlive`, `TestUpgradeIsRefusedIfAnOlderNodeJoinsConcurrently` and `TestConcurrentUpgradesFenceADeadOlderMember` check the gate.
`TestConversionOfEachOlderVersion` and `TestWritersAndMarksOfOlderVersions` check the old meanings, and `TestVolumeOfEachVersionOpensWhole` reads a stored volume of each version.
That of version 4 was written by de348a10, so it has none of the later additions.
