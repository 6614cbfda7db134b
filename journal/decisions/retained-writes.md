Status: built. A member keeps the writes that it has accepted until they are published, their file is removed or emptied, or its incarnation ends.

# Retained writes

## Problem

0.5.0 discarded a buffer at the first failure of its publication, and marked the file. The kernel drops the result of the close at an exit, so a job went on
over lost output (L17), and the next holder of a lock read the old data (W13). One second of disk errors also failed the read that an append needs for the
file's last chunk. That write alone was lost, from the middle of a file without a mark.

## Options

| Option | Result |
|---|---|
| Reserve everything at the `write` | Blocks already are. etcd cannot reserve space, and nothing can reserve a working disk |
| Retry inside the publication, without a bound | Not built. It holds the inode's mutex, so `stat` and `unlink` of the file block, and `unlink` holds its directory's kernel lock. Cancelling the retry for an `unlink` that then fails, as it does at etcd's quota, would lose a live file's data |
| Repeat each disk request for 10 s, with the same blocks and data | Chosen for brief errors. A late completion of an earlier attempt writes the same bytes, and reservations survive |
| Let a publication fail but keep its buffer, and have the callers wait without the mutex | Chosen for everything else. `Buffer.Prepare` became repeatable |
| Discard one buffer shortly before a recall's deadline | Not built. It loses less than a fence, but its writer keeps its advisory locks, which is W13 again |

`close`, `fsync`, `write`, unlocks and a clean stop wait. A call that can fail without an effect does so. An `unlink` edits the published record and rebases the buffer, so a
file that is still open loses nothing. A truncation to size 0 publishes an empty buffer in place of the retained one, and puts that back if the commit fails.

The deadline of a recall ends the incarnation. At first it was extended while blocks were missing, because a fence gives nobody more space. One of 12,000 simulation seeds then hung:
on a volume that stayed full, every remote access to one mapped file waited for ever, as a remote `rm` would. The price is a fence of a whole node for the stores to one file.

Without blocks, a `close` or unlock of a mapped file returns `ENOSPC` instead of waiting. A program that waited could never delete a file.
That is safe because `WriterHasPages` makes every remote access recall the lock, and so wait for the data.

## What went wrong

- **Each attempt held the mutex for 10 s.** With four files, the test of an `unlink` and two kills during an outage took 103 s. After the first timeout, an attempt now starts with one
  write of the probe block, and fails at once: 15 s.
- **Shared appends hung on a full volume,** in 1 of 600 simulation seeds. Their gate was closed, and the compaction that precedes the lock had no blocks. They now open the gate again.
  The blocks of an append record that could not commit go back to its reservation, where no other writer can take them.
- **Raising etcd's quota lost the retained writes.** It needs a restart, which leaves an attempt unanswered. When the next one met the quota, the outcome was unknown, and the incarnation ended.
  The lane now repeats the batch until the store accepts it. That also closes E38. Calls in such a batch wait instead of getting `ENOSPC`.
- **A fork waits too.** `execve` closes the inherited descriptors, and each of those closes waits for the publication.

## Late writeback before Linux 6.16 (L22)

The node released its lock after six timeouts of its probe of the kernel's queue, or at once if it could not open the file. It now keeps the lock until a probe succeeds.
After the sixth timeout it stops extending the recall, so a deadlock between two nodes ends in a fence, which loses the stores as any fence does. After 30 refused probes it ends its incarnation.
The probe now also reaches a lazily unmounted file system, through the reference that holds the connection; no test covers that path on Linux 6.12.

## Results

| Run | Result |
|---|---|
| 15 jobs that extend saved files through 1 s of `EIO` from the NBD server | All exit with 0 and have complete files |
| Two outages of 5 s under 8,729 checked operations and 134 pipeline jobs on three nodes | No error, mark or rejoin. The slowest call took 5.2 s |

## What remains

- A write to part of a chunk is accepted before that chunk is read. If its checksum is then wrong, that write is dropped and the file marked. The chunk stays damaged, so nobody reads
  older bytes, and the rest of the buffer is published. At first the whole buffer was discarded, also if only that chunk's blocks stayed unreadable; a review showed that this was W13 again.
  Reading the chunk before the reply would close it too, but would serialize scattered small writes behind disk reads.
- A write to part of a chunk whose reads fail with `EIO` is retained for good, until its file is removed or emptied. A [medium error](../bugs/0.7-unreadable-sector.md) counts as damage.
- A killed caller that holds advisory locks exits, but its locks must outlast its writes. Later calls on that mount wait for the publication, as they do without a quorum.
- [Disk outages](disk-outages.md) has lost connections, and the later deadline of a recall.
