Status: adopted.

# A recovery or format excludes every earlier writer, or refuses

## Problem

`recover` fences the writers that the store or the disk's member slots record. Three writers were in neither (L33, L34, L35).

## A repair

It checked the stamps before each write, so a pause between the two overwrote a chunk of the recovered volume. It now attaches through the fence while it copies chunks, with
a member record and a slot, and checks the stamps after the slot's write, as a node does. The member record also keeps a second repair from reclaiming its destination blocks.

- A repair without disk writes was rejected. Two intact chunks can share blocks, and one of them would be lost.
- An attach for every repair was rejected. It would need the fence flags for repairs that write nothing.
- The repair's slot has a flag, because it must not count as evidence that the volume was converted.

## Nodes of 0.4 and earlier

They write no slot. While one is paused, or fenced and about to join its own replicas again, the disk and the restored store have the same bytes as if it did not exist.
0.3 reads neither stamps nor the superblock when it joins again. So no check can find such a node, and no write to the disk can stop it. 0.5.0 guessed from stamps and file locks.

`recover`, `snapshot restore` and `format --force` now refuse unless the volume was converted: the store's record has format 3 or later, or a node's slot has the last incarnation.
A conversion requires the end of all older nodes. Otherwise the operator must stop them and pass `--assume-fenced`. The file fence's search for locks is deleted.

What can be closed beyond that is a later start of such a node against the old replicas. 0.4 refuses by the stamps. 0.3 checks only the superblock's version, so a recovery raises that from 1 to 2.
A torn write of block 0 would make the volume unusable, so four bytes of padding cancel the change of the checksum, and only the first sector differs.
A gate on the wire version cannot help, because these nodes contact only the old replicas and the disk.

With the program of 1ebabb8, a backup of it and both stores running, `recover` and `format --force` refused. After `recover --assume-fenced` the file was intact, and a mount of 0.3
on the old replicas failed with "the disk has format version 2". Without that recovery it mounted.
