Status: current.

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
| **The store reports every holder of the last 2.3 s with the writer's commit** | Chosen first, and [replaced](#release-by-the-read-horizon). A node that has not reached the store for that long is past its validity, so nothing needs a confirmation |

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

That left two windows: a reader that could not read either, and files with hard links, no name or shared appends, whose entry
does not follow their versions.

## Release by the read horizon

Both windows came from forgetting a lease after a time, which is no evidence that its subscription has committed.

| Option | Verdict |
|---|---|
| A node with an overdue subscription stops renewing its lease | On paper. Commits have stalled for 33 s under overload, which would then fence every node |
| Writers notify each member whose horizon lags | On paper. It needs no change in the store, but every append on the volume would wait for any dead node |
| Raise the kernel's size without limit, so that it sends requests | On paper. `FIONREAD` and page faults at the end would be wrong, and a paused node cannot do it |
| **The store keeps a lease until its holder's read horizon has passed it** | Chosen |

The first table rejected this for its confirmations and its memory. But a node already commits its horizon every 0.5 s, so that commit
carries the release, and a deferred subscription is one more hold. A dead holder takes no further leases, so it leaves only its last 1.5 s.

- **Unknown leases.** A new leader, a lost follower and an overflowing shard all raise one revision, before which the history may be incomplete. The store
  reports all members until the writer has seen every horizon pass it. A node reads the horizons only when its own horizon commit gets that report.
- **The query precedes the apply.** Afterwards, the holder could subscribe and release between the write and the query.
- **A reader subscribes before it acknowledges,** so one report suffices for all later versions, whatever the kind of file. The polling was deleted.
- **The wait** ends with the holder's lease and not with its fence, so a failing fence blocks no change of a file that the victim had only looked up.
  A dead holder costs 5 s instead of 2.3 s, for the lookups of 1.5 s instead of 2.3 s. One that renews its lease but cannot commit blocks the change.
- **A full etcd** refuses subscriptions. The reader then holds its horizon, and a writer whose horizon commit was refused notifies all members until
  their horizons have passed that.

`TestChangeWaitsForAReaderThatCannotCommit` has five kinds of file, with and without reads. The simulation's `watchKernelSize` keeps a size
in its kernel, and fails in seed 2 without notifications.

`bench publish`, before and after this change and those in [lost-writes.md](lost-writes.md#directories) and
[mapped-pages.md](mapped-pages.md#reads-into-a-mapping). The builds alternated on 8 cores and tmpfs. The counts include the warm-up and the removal:

| | Before | After |
|---|---|---|
| Committed operations in 10 s at 400 files/s, 2 nodes | 26,666, 26,754, 27,301 | 26,483, 26,665, 27,296 |
| Queries | 28,766, 29,104, 29,288 | 28,493, 28,579, 29,309 |
| FUSE requests | 176,534, 178,369, 182,682 | 176,219, 178,130, 182,552 |
| CPU seconds of 4 nodes at 1,500 files/s | 50.2, 52.2, 53.2 | 48.2, 48.5, 50.9 |
| Of 3 replicas | 39.4, 39.1, 39.7 | 35.9, 37.6, 39.4 |

The machine lost 10 to 130 CPU seconds to steal in each of the last runs, so they show no more than the absence of a large cost.

## What remains

- A node that has lost its lease has old sizes until it has joined again.
- A truncation or `chmod` that a signal has interrupted for 20 s returns success, and leaves its notification to the background.
- An etcd that is full for less than 0.5 s can refuse a subscription without refusing the writer's horizon.
