Status: built for 64 members or more. A change of an existing file still waits for the nodes that die together with the leader.

# Writers share one notification after an election

## Problem

A short open writes no subscription, because the leader remembers its read lease and reports it to writers. A new leader has no such history, and reports all members until every read horizon
has advanced. A lost reply has the same effect. Each change of an existing file's size then notified every member: 138,000 puts and a stall of 3 s with 128 writers on 384 mounts.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Writers wait for all horizons after their commit | A horizon lags by 0.5 to 1 s, which the call would wait. It is also unsafe: a reader that takes the inode's lock releases its hold without a key or a refresh |
| Writers wait before their commit | Safe, but each busy writer has a commit in flight during the election |
| Replicate the history of leases | A Raft commit for each read |
| **One writer asks all members for their deferred subscriptions** | A round serves every change before its start, so a writer waits for at most two |

A member answers by writing the key of each open file that has none. A locked file gets no key, so it refreshes that file's kernel copy instead. No test isolates this case.
The writer then lists and notifies the subscribers of its file as usual.

A round depends on every open file of every member, which a notification of one file does not. It therefore runs in the background, and [can end without its stalled members](faults-of-many-nodes.md),
which callers notify directly, so it cannot deadlock. Below 64 members direct notifications are cheap and faster, and stay.

The end key has a revision as its value. A migrated or restored store renumbers revisions, so the value counts only if it was written after the caller's change.

## Measurements

`go test ./internal/vfs -v -run WritersShare -writers N`: each node changes its own file once, on a simulated store of unlimited speed. That is why the latency before shows no stall.

| Writers | Writes of recall keys, before | After | Longest call, ms, before | After |
|---|---|---|---|---|
| 64 | 12,096 | 384 to 576 | 22 | 44 to 73 |
| 500 | 748,500 | 4,500 | 92 | 84 |

The seeds have too few nodes for a shared round, so they and `test/cmd/nodescale` were also run with `MinSharedRoundMembers` set to 1.

## Open

- If nodes die together with the leader, any of them may have the file open, so the change waits until their leases end: 3.8 s on 36 mounts. New files do not wait.
- With more than 32 readers, each stands for all members of its holder group, of which there are 63. A change can then wait for a dead node that never read the file.
- Broadcasts of owners and directory renames wait for each 120 recipients in turn.
