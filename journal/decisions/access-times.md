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
| Newer, but not after the last change | 30 s, and again every 30 s | Never recalled, so a new reference that 48 nodes map keeps its pages |

A file that is removed within the delay costs one read and no commit. Others cost one read and one commit of two keys, in batches of up to 256. A benchmark whose retention is under 30 s hides most of that.
The update never publishes the node's own buffer: no kernel lock excludes a running write, so the buffer could hold a part of one.

## Races

`tar --atime-preserve` reads a file and sets its old time again. On the same node, the setting discards the noted read. For another node's setting, the node compares
the record with the one it saw: a setting advances ctime, and a stored read does not. If another node sets exactly the previous value, that looks like a `chmod`, and the read wins. This errs toward keeping the file.

The first version noted the read after `Read` had returned. A read from the cache sends its reply earlier, so the caller's `utimensat` could overtake the note. It now precedes the reply.
That version also stored the later of two nodes' reads, which would let 48 readers of a new file commit 48 times. Now the first stored read ends the others.

The simulation passed 400 seeds with the delay cut to 20 ms and the age to 1 s, so that updates and their recalls ran beside every other call.
