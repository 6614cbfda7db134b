# A subscription that arrives late

## Problem

A short `open` writes no subscription, because its read lease keeps the file unchanged. But the lease ends by itself. If the reader
stalled for 0.1 s after the `open`, another node's `close` returned while the reader's kernel had the old size. The fix must add no commit
and no round trip to publishing or reading a file.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Subscribe during each `open` | Two more committed operations for each file, and a commit in the reader's latency |
| A lease that lasts until its holder confirms its end | A paused node would block the whole batches of others, and a new leader does not know the leases |
| Every append notifies all members | 47 acknowledgements for each `echo >> log`, and a wait for any dead node |
| The leader reports expired leases until their holders confirm | Needs a confirmation on each connection, and unbounded memory for a dead holder |
| **The store reports every holder of the last 2.3 s with the writer's commit** | Chosen. A node that has not reached the store for that long is past its validity, so nothing needs a confirmation |

## What had to be right

- **Renames.** The history is indexed by the first varint of the leased value, which in an entry is the inode number. The store still knows nothing about files.
- **Changes of leader.** A leader reports all members for its first 2.3 s. The node assumes the same after a lost response.
- **Followers** add their answer to each acknowledgement until the command is applied. If one loses its lease, the leader reports all members.
  This replaced the flag for hidden writes, and the empty commit that followed it.
- **Shared logs.** A query selects only leases on versions since the node's last query, so one lookup costs each appender one notification.
- **The main job** never asks: a file that has had a writer since its creation cannot have a deferred subscription.
- **The closing lease** is not recorded, or every change of a new file would notify its creator. An `open` under it renews the lease first, with one read.

## Cost

4 nodes and three replicas on tmpfs, on a 32-core VM at a load average of 30 to 60. The builds alternated, and each list has the three runs.
The second build also has the changes of [inode-lock-evidence.md](inode-lock-evidence.md).

| Median of open, append, close, in ms | Before | After |
|---|---|---|
| No other node uses the file | 1.02, 1.12, 1.00 | 0.61, 1.24, 1.63 |
| Another node has just made a `stat` of it | 0.86, 1.18, 1.64 | 2.87, 3.56, 3.79 |

With both builds in one cluster at 1,500 files/s, a node took 1,700 and 1,720 µs for each published file, in one run. The replicas' cost
of recording leases was not measured. If the node that looked the file up has died, the change waits 2.3 s.

## A reader that can read but not commit

Its heartbeats succeed, so it stays valid while its lease leaves the history. Even within 2.3 s only the first append reached it, because the next
query selects later versions. Ending its validity would not help, because the kernel answers these calls without it.

Such a node now takes a lease on the current entry and then refreshes its kernel: for each notification, and every 0.5 s once two maintenance passes have
found the commit in progress. It cannot acknowledge, so each change waits 2.3 s. A file that is closed within its lease runs none of this.
All 12 cases of `TestChangeWaitsForAReaderThatCannotCommit` failed before.

## What remains

- A reader that can neither commit nor read until its last lease has left the history has the old size until it reads again.
- A file with hard links or no name has no entry that follows its versions, and a shared append does not rewrite the entry. A writer then does not
  wait for a reader that cannot commit, whose size is old until the next poll.
