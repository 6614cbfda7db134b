Status: built. Reads update atime by the rule of relatime, from memory, in the background.

# Access times

## Problem

The mount reported `relatime`, but no read changed atime. Sites purge scratch space with `find -atime +30 -delete`, which then removed files in daily use.
FUSE marks its inodes `S_NOATIME`, so the server has to do all of it.

## Where the time is stored

| Option | Result |
|---|---|
| Report `noatime` | Rejected. The purge would still remove those files |
| A key of its own, which needs no lock | Not built. Every lookup would read one more key, and a cached `stat` would still be old. Snapshots, `fsck` and reclamation would need to know it |
| The inode's record, without regard for shared locks | Rejected on paper. A holder relies on its record's revision being current |
| **The inode's record, by an ordinary change** | Chosen. The format is unchanged |

## When

The first read of each published file qualifies, so a commit in the request would add a wait to the main job. The node notes the time in memory, shows it in its own `stat`, and stores it later:

| Stored time | Delay | Other nodes' locks |
|---|---|---|
| Over 24 h old | At most 0.5 s | Recalled, or a file that is always locked would look unused. This happens once a day for each file |
| Newer, but not after the last change | 30 s, and again every 30 s. First after 2 s for a [new file among long-lived ones](#evicted-keys) | Never recalled, so a new reference that 48 nodes map keeps its pages |

A file that is removed within its delay costs one read and no commit. Others cost one read and one commit of two keys; see [the cost](#cost). A benchmark whose retention is under 30 s hides most of that.
The update never publishes the node's own buffer: no kernel lock excludes a running write, so the buffer could hold a part of one.

## Cost

On [48 machines](../where-the-time-goes.md) the updates doubled the leader's queries. The node had forgotten each inode by then, so it also asked for a directory's two time keys.

Two mounts on four loaded cores published 600 files/s without deletes for 12 s, with commits of about 9 ms and a delay of 3 s in place of 30. Three alternating runs:

| | Queries of one node | Writer p99, ms | CPU ticks of the busiest replica |
|---|---|---|---|
| Before | 19,038; 18,816; 17,680 | 126; 180; 140 | 339; 362; 416 |
| One query for each file, 112 in a read | 13,531; 13,441; 12,134 | 132; 152; 137 | 371; 383; 392 |
| And a lane of their own | 13,364; 12,294; 13,649 | 125; 138; 134 | 357; 360; 378 |

Only the queries differ beyond the noise. In virtual time, 1,000 files took 3,000 queries and now take 1,000, and a removed file no longer enters the inode table.
The lane is for a case that this load lacks: the store delays a whole transaction by up to 56 ms for one write of a leased key, and calls used to share those transactions.

A file that still exists costs two key writes, which is a quarter more for the main job, because an entry's copy must have the revision of its inode.

| Not built | Reason |
|---|---|
| One operation for many inodes | It would save an estimated 15% of the bytes and no write. One locked file would fail all, and it would be a second way to write a record |
| Keep the record of the read, and skip the query | A removed file would then cost a failed commit, which is logged |
| Wait for up to 10 minutes while the leader paces its clients | It takes the writes out of a short peak, but gives up the documented 30 s, and a long peak pays anyway |
| Ignore a read within a minute of the last change | It would be free for the main job, and harmless to a purge. But an atime after the mtime would no longer show that a file was read |

### Evicted keys

On 48 machines with 16 million files, the writer's p50 rose from 45 to 80 ms when the updates began. Two causes fit that; neither was confirmed on those machines.

- **The keys were no longer cached.** 30 s of the peak fill the store's 256 MiB of records. The leader then reads its disk for the query, and every replica for the two writes.
- **Calls waited for those reads.** The query of 112 keys shared its request with the node's lookups. It now has its own.

So the delay pays only for a file that is removed meanwhile. One read in 16 still waits 30 s, and shows how many new files need a commit then. From three quarters on, the others are stored after 2 s.
A failed early attempt keeps the one at 30 s, and a file that changes again gets none. The costs: up to a quarter of the commits are for files that would have been removed in time, or all of them
for 30 s after a job turns to short-lived files; and the first 30 s of a job are stored late as before.

One replica with 400,000 files and `--store-cache 22MiB`, which is scaled to the rate of 600 files/s without deletes. Three alternating runs on four shared cores, whose latencies were too noisy to compare:

| Share of the replica's CPU time | Before | Early |
|---|---|---|
| Pebble reads of single keys | 19.4; 16.3; 15.3% | 4.4; 4.5; 4.3% |
| Loads for cold writes, which creates need too | 6.0; 5.0; 4.6% | 2.8; 2.6; 2.6% |

With 600,000 files and 1,000 a second, the first row was 17.2% before and 2.4% with a fixed delay of 1 s. That delay was not kept, because each temporary file would cost a commit.

**Wrong guesses:** that the node pays (it was 0.5% of all CPU time), and that the transactions of 112 updates hold up the apply loop (about 4 µs each while cached). A first trial on an empty store with a
larger cache showed nothing, because the keys were still cached at 30 s. Cached updates cost the replicas about 15% of what the file's publication does. That remains, and so does one query for each removed file.

## Races

`tar --atime-preserve` reads a file and sets its old time again. On the same node, the setting discards the noted read. For another node's setting, the node compares
the record with the one it saw: a setting advances ctime, and a stored read does not. If another node sets exactly the previous value, that looks like a `chmod`, and the read wins. This errs toward keeping the file.

The first version noted the read after `Read` had returned. A read from the cache sends its reply earlier, so the caller's `utimensat` could overtake the note. It now precedes the reply.
That version also stored the later of two nodes' reads, which would let 48 readers of a new file commit 48 times. Now the first stored read ends the others.

The simulation passed 400 seeds with the delay cut to 20 ms and the age to 1 s, so that updates and their recalls ran beside every other call.
