Status: built. A new volume has 1,216 member slots, an older one keeps 192, and a join without a free slot is refused.

# More member slots, and no shared ones

## Problem

`recover` fences the nodes that joined after a backup by their slots on the disk. There were 192. A join that found none free shared the slot of another
node, so a recovery missed one of the two, which could then write into the recovered volume. Only a sentence in the runbook warned of it.
Concurrent joins could also share a slot, because each selected its id from the members that it had read earlier.

## Options

| Option | Why not |
|---|---|
| Several slots in a block | A slot has one writer and is written without a read. A disk can have sectors of 4 KiB |
| Slots in an area that a later join reserves | It would extend older volumes, but the disk must locate its slots without the store, and a restored store could allocate that area |
| A count that depends on the disk's size | A volume can grow from 16 MiB |
| **1,024 further slots after the stamps, on new volumes** | Costs 4 MiB of each disk |

`extra_slot_count` in the volume record moves area 0 from 1 MiB to 5 MiB. Its absence is the old layout. `format` has only the superblock of the previous volume,
whose version at creation implies the count. 832 further slots would have sufficed, but area 0 would not be aligned to 1 MiB.

## Refusal

A join selects an id whose slot no member and no fenced writer has, and fails otherwise. After its member key has committed it reads both lists again, and leaves
before its first write if another incarnation has the slot. Both of two concurrent joins can fail there; that needs a whole cycle of ids during one join.
A reload may take the slot of its predecessor, which has closed the disk, so a full volume can still be upgraded.

An older volume gets more slots only by a copy of its files to a new one.

## Tests

`TestRecoveryFencesMoreMembersThanTheBaseSlotsHold`, `TestJoinIsRefusedWithoutAFreeSlot`, `TestConcurrentJoinsDoNotShareASlot` and `TestReloadNeedsNoFreeSlot`.
The new check at once failed `TestConcurrentJoinsNeedFewRequestsEach`, whose 200 members had shared slots unnoticed. Tests that need an exact capacity got 4 MiB more.
