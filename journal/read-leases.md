Status: current.

# Read leases in the store

## Problem

Opening and reading a small file took five store reads: LOOKUP, the permission GETATTR, two READs, and one more for an
`fstat`. All but the first return what the first did, a millisecond later. With the directory times that made 8.6 reads for
each published file, at about 70 µs in the node and 45 µs in the leader each.

## Options

| Option | Verdict |
|---|---|
| A shared lock at open | Built before ([publish-path.md](publish-path.md)): it trades three reads for a commit, and the reader is 2 ms slower |
| Mark a file as sealed at its first close, and make the next writer wait out a lease | Works on etcd too, but needs a format flag and a second commit in every unlink, rename and chmod |
| **The leader delays other clients' writes of a key that it has just served** | Chosen. No format change, no release, and every kind of change is covered, because each rewrites or deletes the entry |

The store still knows nothing about files. On etcd the request is an unknown field, and nothing changes.

## What had to be right

- **Own writes must not wait**, or every `unlink` would wait for the lease of its own LOOKUP. So the client drops a lease
  before it sends a write of the key. A read that overtakes an own write must not produce a lease either. Both ends use one
  type for this, a hashed count of pending writes with a position of the last one that ended.
- **An unsettled commit** can land after the node has joined again. The client then takes a new holder id, so that the old
  commit waits like anybody's.
- **The position is taken before the leadership check.** My first draft took it after. A leader that resigns releases its
  pending writes, and the next leader may commit them at once, so a read in between would have leased a value that was about
  to change.
- **Leader changes.** I first wanted to grant only inside the leader's own lease, but a leader that steps down may vote at
  once. Making each new leader delay its first write needs no argument about votes.
- **Range deletions.** Treating them as writes of all keys was ten lines shorter, but each fold of a hot log would have waited
  22 ms for unrelated leases.
- **A delayed write holds up its batch.** Failing only the nested operation would need the leader to rewrite the request.
  Instead a holder that delays a write gets no lease for 2 s, which bounds the harm from "read on B, then delete on A" loops.

## Gains

32 cores, 48 mounts, 7,000 files/s offered, on a disturbed host, one run each. The commit also has the batched directory
times, and callers that send their own requests; these three were not measured apart.

| | Store reads for each file | Node CPU, µs for each file | Writer p50 / p99 | Reader p50 / p99 | Saturated |
|---|---|---|---|---|---|
| efca76c | 7.4 | 1,830 | 100 / 819 | 21.5 / 272 | 6,740 |
| ede213f | 4.4 | 1,590 | 23 / 61 | 5.1 / 30 | 7,790 |

With old and new nodes side by side in one cluster at 4,500 files/s, node CPU fell from 2,130 to 1,870 µs. I had expected
twice that. Halving the reads did not lower the number of context switches at all, because the remaining events are batched
less when the node waits less.
