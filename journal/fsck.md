Status: current.

# Checking, repairing and moving a volume

## Problem

`fsck` must run on a live volume of 40 million files, in bounded memory, on a store that cannot be read at a past revision.
A scan is therefore not a snapshot: every file that changes during it looks inconsistent.

## Entries against inodes

| Option | Cost at 40 M files (computed, not built) | Verdict |
|---|---|---|
| A map of all inodes | Several GiB | No |
| One atomic read of entry and inode for each of both | 80 M random pair reads | Kept only for suspects |
| Hashed sums in 2^20 buckets, then a second scan of the buckets that are not zero | 8 MiB, and one scan of a quiet volume | Chosen |

Records newer than the start of the scan are left out of both sums, so creates dirty no bucket. Buckets group 64 adjacent
inode numbers, because files of one age are deleted together.

## Space

A record that is no newer than the start of a scan existed from then until it was read. So two such records that share a
block, or one whose block was free in between, are a proof, with no further read.

Leaks are harder. "Used before, used after, referenced by nothing" is not a proof: the allocator takes the first free area,
so a block is often freed and reused behind the scan.

| Option | Verdict |
|---|---|
| Hold a read horizon during the check | Exact, but `fsck` would have to join, and no space would be reused for minutes |
| Watch the free log | The client cannot tell that a watch has caught up, and the history is bounded |
| Require that the area's bitmap has the same revision before and after | Chosen. Reuse needs a merged free, which rewrites the bitmap |

The price is that a leak in an area that keeps changing is only counted, as `undecided_blocks`. Up to five passes narrow
those down while a pass takes under 2 s.

## Scans

etcd counts a limited range to its end, so plain paging is quadratic, and inode numbers are too sparse to partition in
advance. The scan halves the rest of its span after each page and gives the halves to idle workers. The figures are in
`docs/runbook.md`. Under a `bench publish` of 178 files/s and a load average of 159, three checks of 2 M files took 8.7, 9.0 and
10.8 s, with no false violation.

## Does the live test notice a missing revalidation?

On a small volume all scans are almost simultaneous, so the test delays each of fsck's reads, some by 2 s. Seven
revalidations were removed one at a time, with one run each. It failed for five: the leak's bitmap revision, the age of a
reference, the entry's revision, the inode's revision, and the link count's revision. It passed without the reread after a
checksum mismatch, which now has a deterministic test, and without the reread of a missing parent's entries, which has none.

The first scrub reread a changed record without end, so real damage in a hot file would have hung it. It now takes the
same damage in five versions as proof.

## Repair

Repair is a loop of check and one stage, so that each stage can be simple and leave consequences to later ones. That costs
one full check for each stage that has work. Leaked blocks become files instead of being freed, because after the loss of an inode
they are its data. The tests require, for each corruption, that every block that was referenced before is referenced after.

A chunk outside the volume is moved with its old checksum. Making it a hole would have turned EIO into silent zeros.

## Migration

Three things depend on revisions: an entry's copy of its inode, the order of appends, and the side of the free bound that a
free is on. The copy rebuilds each. Deleting the source's volume record and then writing the target's would leave no valid
store after a crash in between; the reverse order leaves two. Both records instead get one random UUID first, which no node
mounts and which lets the next run recognize its own work.

## Restore

Checksums already keep a restored file from showing reused blocks. The incarnation counter also goes back, however, and with
it inode numbers and fence keys, so `recover` skips 65,536 ids. Members that joined after the backup are in no record, so
stopping them remains the administrator's step.
