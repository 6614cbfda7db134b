Status: current.

# What notifications cost a hot file

## Problem

SQLite in WAL mode and the p99 of `bench flock` were [slower than on 0.3.0](lock-queues.md). Subscriptions were the suspect.

All figures are from a 32-core VM at a load average of 110 to 220. The builds of one table ran at the same time, three runs each,
so times compare only within a table. The SQLite load is six writers on three mounts, with 50 transactions each and 2 ms between them.
Counts are for one transaction.

## Each transaction notifies

It grows the log, which the other nodes have open. Its `fsync` took four commits in a row: one that failed on the subscribers, the
publication, the notification and the acknowledgement.

| Build | `fsync`, ms | Seconds |
|---|---|---|
| 0.3.0 | 5.2, 6.1, 5.0 | 23.5, 30.6, 21.2 |
| Four commits | 17.4, 18.6, 15.8 | 28.0, 34.1, 25.7 |
| No notifications, which is incorrect | 5.1, 5.5, 4.6 | 22.9, 25.0, 17.8 |
| **Inline: the publication notifies the subscribers of the last round** | 12.6, 12.5, 10.8 | 27.7, 27.3, 25.3 |

The round still lists the subscribers after the commit, so the remembered list is only a hint. Three faults were avoided by reading:

- A change during a round writes no notification, or it would keep invalidating the acknowledgements.
- Notifications of an earlier incarnation have other keys, and do not count.
- A subscriber skipped its refresh if an earlier one had begun at the notification's revision. An inline notification has the revision of the
  change, which the store can hide while clients see later ones. Each notification now needs a refresh that begins after its arrival.

## Most of the time is the mapped index

On 0.3.0 too, the index moved two to four times in each transaction. A recall took the pages 1 ms after their fill, usually while the thread was in `fcntl`.

| Build | Recalls | Seconds |
|---|---|---|
| 0.3.0 | 2.1, 2.2, 2.7 | 11.9, 12.7, 15.6 |
| Inline | 2.5, 2.9, 2.1 | 16.4, 18.5, 12.8 |
| Inline, and pages stay until 1 ms after a lock request | 1.4, 1.4, 1.3 | 13.4, 13.4, 13.3 |
| The same, with a critical section polled every 1 ms instead of 10 | 2.3, 2.5, 2.0 | 18.0, 20.5, 15.1 |

So the slow poll was no waste, as had been guessed: it let a node start its next transaction. The chosen build makes that explicit. It polls
every 1 ms, and keeps the pages until 5 ms after a grant or unlock. A refusal extends nothing, and the limit of 50 ms after the first fill stays.

| Build | Recalls | Commits | Store reads | Seconds | p99, s |
|---|---|---|---|---|---|
| 0.3.0 | 1.8-1.9 | 19-22 | 40-42 | 9.2, 8.0, 7.9 | 1.1-1.3 |
| Before both changes | 1.7-2.2 | 23-28 | 36-44 | 9.9, 11.1, 8.7 | 1.4-1.9 |
| **Both** | 0.7-0.9 | 12-14 | 19-23 | 7.7, 7.2, 5.9 | 0.8-1.1 |

With 20 ms between transactions, which exceeds the 5 ms, it took 11.3, 10.2 and 11.0 s against 15.4, 13.1 and 12.1 on 0.3.0.

## The first round of `flock` is still slower

A node's first publication of a file notifies all subscribers even if the size is unchanged, because the node that set that size may have
died before its notification. The p99 in the first second on 12 mounts:

| Build | ms |
|---|---|
| 0.3.0 | 195, 147, 133 |
| Both changes | 338, 220, 236 |
| No notifications | 166, 139, 157 |

| Option, none built | Verdict |
|---|---|
| Skip it if this node or the subscription has seen that size before | Wrong if the file has left that size and returned to it |
| A flag in the inode that the size has been announced | Changes the format, and needs a second record for the commit that finds a subscriber |

Later rounds of `flock` and `overwrite` keep the size and notify nobody, so neither change affects their rates.

It was fixed once the inode counted its changes: a subscriber whose notification has changed nothing writes that count into its key, and later
senders skip it. A flag that all were notified would have had to cover the sender's own kernel too. On 48 mounts of an idle VM the p99 is 216-309 ms,
against 243-281 on 0.3.0 in rotation, and 893-1,171 before.

## Readers of a growing or truncated file

`append --tailers 4` and `rewrite` had not been measured since subscriptions. Operations/s on 16 mounts and 8 cores with the cluster on tmpfs, one run each.
Each row includes those above it.

| Build | `append` | `rewrite`: the writer | The readers |
|---|---|---|---|
| 0.3.0 | 6,490 | 66 | 6,305 |
| e4d441f | 1,103 | 14 | 2,012 |
| Wake-ups share a deletion after 100 ms, and a sender reads once all acknowledgements are due | | 13 | 1,944 |
| Isolated threads are reused | | 20 | 2,339 |
| A file that is reopened within 250 ms keeps its subscription | 1,347 | 24 | 3,889 |

The first step took the commits of an append from 5.0 to 3.4, and the last those of a read from 2.1 to 0.3.

Both stay slower than on 0.3.0, which left the readers' kernels with an old size. An `fsync` now waits for a second commit and two watch events, and a mount has one `fsync` of a file
in flight. A rewrite has two such rounds with every reader, and each truncation needs a `stat` by the reader's node. A tailer's p99 fell from 1.0-1.9 s to 47-61 ms.

Not built: one acknowledgement for all senders, as a revision in the subscriber's key. It would save key writes, but no round trip.
