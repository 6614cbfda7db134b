Status: current, and extended by [writers-beside-a-recovery](decisions/writers-beside-a-recovery.md).

# Detecting a restored store, and the format gate

## Problem

A store that was restored from a backup could be mounted without `recover`, and then issued incarnation ids and inode numbers again.
Only a running node noticed, and only while the revision was lower than one that it had seen.

| Evidence | Verdict |
|---|---|
| The store's revision, on the disk | Other volumes and etcd's `--bump-revision` let it catch up, and `migrate` changes it. Not built |
| The incarnation counter, on the disk | Misses every restore without a join since the backup, although blocks were reused. Not built |
| A generation that only a checked member advances, on the disk | Chosen. It covers any store and copied directories. Each second it costs one node a 128 KiB read, two store reads, a commit and a 4 KiB write |
| A key that `store restore` writes | Also chosen. It covers the last second, and backups of volumes that only 0.3 has mounted |

With one block for the stamp, a paused member could overwrite it with an old value, so 32 blocks rotate. The stamp has the incarnation
counter too: `recover` used to add 65,536 to the backup's counter, which gave the same ids after a second restore of that backup.

A first version failed the join if the stamp could not be written. A disk that refused writes could then not be mounted for reading,
so that failure is now only logged.

## The format gate

Every join of 0.3.0, also a rejoin, decodes the volume record and is conditional on its revision. So one transaction suffices: no
member exists, the version rises, and the first new member joins. Rewriting the superblock would add a second step that a crash can
separate from the first, and would stop no rejoin, which does not read it.
