Status: current.

# Lock queues

## Problem

Every waiter had a key in the store, polled it, and decoded the whole queue each time. On 0.3.0, 3,000 waiters for one flock got 6 grants
in 45 s and stalled their nodes. A signal sent a waiter back to the tail, and calls on one contended name took over a minute.

"Loaded" figures are single runs on 3 mounts with a load average above 100. The others are three runs on an idle 32-core VM.

## Choices

| Question | Chosen | Not built |
|---|---|---|
| How to wake a node | A key under the recall prefix that it already watches, in the commit that removes the blocker. A read after that commit finds waiters that arrived meanwhile | A watch on the queue wakes all nodes for each hand-over. A condition that the queue is unchanged could starve an unlock |
| Positions for advisory locks | One for each node, range and type | With one for each node, grants on a busy range would keep moving the others to the tail |
| Hand-overs inside a node | From memory, under the existing delegation, for 5 ms | Strict alternation costs two commits for each grant |
| Restarted calls | The request keeps its position for 50 ms | Ignoring the signal would delay its handler |

A wake-up has no condition, since it must not fail a publication. So it can follow the sweep of its recipient, and the oldest node deletes those.

## Wrong guess: polling caused the convoy on one name

With the queues alone, `bench recreate` still had unlinks of 35 s. A stalled call reserved its tickets, and then waited for the kernel's
directory lock, whose holder waited for those tickets. Each reservation ran out its 250 ms and stalled the next call.

A reservation now belongs to the node: its first change takes the position, all stalled calls share it, and it lasts 20 ms, which is below the stall timeout.

| Loaded | Queues alone | With shared reservations |
|---|---|---|
| `recreate`: opens/s; slowest call | 6; 36 s | 260; 2.7 s |
| `renames`: calls/s; slowest call | 227; 4.2 s | 1,006; 0.7 s |

The price: a retry that comes later than 20 ms can find a new holder, and then waits under the kernel's lock.

## Refusals and SQLite

Six writers on three mounts make 300 transactions in WAL mode. Loaded, with 0.3.0 running beside each build:

| Build | Seconds | 0.3.0 |
|---|---|---|
| Every refusal recalls the holder, by polling | 16.8 | 8.1 |
| Shared recalls with wake-ups | 12.1, 23.0 | 5.3, 9.6 |
| No recall for a process's `fcntl` lock, which `/proc` identifies | 15.9, 19.9, 20.8 | 8.1, 8.4, 9.3 |
| **No wait for closes when a node holds only such locks** | 12.1, 12.3, 12.8 | 11.0, 10.8, 9.7 |

The refusals were the wrong guess. The wait for closes includes the file's page faults, so each recall of a delegation waited for the
mapped index to move. On the idle VM the last build takes 4.5 to 5.1 s against 2.3 to 3.4, and with a rollback journal 4.3 to 4.8 s for both.
Loaded, its fsyncs sum to 2.2 to 2.5 s against 0.9, because they [notify subscribers](notification-cost.md).

One caller gets about 500 refusals of a flock a second, against 3,800 on 0.3.0, and 32 callers get 6,400 to 7,200 against 35,000 to 40,000.
A process's `fcntl` lock is refused as fast as before.

## One waiter on each of 48 nodes: the goal of 3 times was missed

| Operations/s; p99 ms | 0.3.0 | Queues |
|---|---|---|
| `overwrite` | 160, 224, 234; 239-430 | 270, 288, 290; 183-194 |
| `flock` | 125, 189, 203; 272-557 | 178, 199, 220; 893-1,171 |

That includes three changes that were not measured apart: the publication wakes the next writer, a ticket's read replaces that of
its transaction, and a contended unlock needs no read. A hand-over is still two commits for `overwrite` and four for `flock`, plus a disk write.

The p99 of `flock` is probably its first round, which outlasts the warm-up of 1 s, because each node's first publication notifies every
subscriber. On 12 mounts the first second had a p99 of 201 ms and later ones 81 to 106. The median on 48 is 216 to 252 ms.

Not built:

- A time slice for a node that locks again at once. It would raise the rate of these loops, and lengthen every other node's wait by 47 slices.
- Writing the successor into the inode as its writer. The crash of a node that had written nothing would then mark the file.
- The unlock in the publication's commit. It would precede the notification of subscribers.

## Fewer requests for each hand-over

All figures are from four cores of a machine with a load average of 60 to 500, where one build's rate varied by a factor of two. The decisions rest on counts, and on a trace of each store request.

| Change | Gain |
|---|---|
| A poll reads the record and the waiter's predecessor, and checks only that member. A wake-up, a silent member or a missing key leads to a listing. An advisory request does so behind an equal exclusive one | 40 simulated nodes: under 400 bytes of replies for each poll, against 2,000 |
| A node that takes the lock ahead of a known successor does not wake it, and releases the lock by itself (`inodelock/handover.go`) | No recall and no acknowledgement: 1 watch event instead of 4 |
| That node's next write queues without an optimistic attempt, and the attempt with the ticket reads no children lock | A failed commit and two reads |
| A wake-up key is deleted after 1 s instead of 100 ms, and a known version wakes nobody | 0.8 commits for each `flock` on 48 mounts |
| An edit for the writers' entries tests again whether it is due | See below |

`bench overwrite` on 48 mounts then needs 4.1 commits and 6.5 reads for each write, against 7.5 and 9.8 on 0.5.0. **The rate did not rise**: 303 against 305 a second, in adjacent runs with commits of 1.0 to 1.1 ms.
I had expected the removed commits to delay the two that are in series. The trace shows what remains: a wake-up and a read (0.4 ms), the commit of the lock (0.9), the write, `fsync` and one chunk's I/O (1.0), and the publication (0.9).
Each grant still lists the queue three times, so its rows grow with the number of waiters; those of the polls no longer grow with its square.

Without the last change the rate was below that of 0.5.0 in three pairs of three (169, 230 and 102 against 192, 346 and 154). A maintenance pass found the entry of a waiting write missing and queued behind it.
Its edit then published the write before the `fsync`, which cost up to three more commits. I first blamed the timer of the release, but a delay of 10 ms for programs that sync gave 304 against 303, and was not kept.

## A flock is reserved in its predecessor's commit

The unlock stores an exclusive delegation with a marker as the key of the head of the queue (`advisory_reservation.go`). That node answers its request after one read, and commits the lock while the program runs.
`bench flock` on 12 mounts, alternately, in the same conditions:

| Build | Updates/s | Mean commit in those runs, ms |
|---|---|---|
| Before | 203, 171, 168, 185, 147, 136, 67, 143 | 0.84, 1.00, 0.96, 0.87, 1.17, 1.28, 5.15, 1.15 |
| With reservations | 195, 176, 203, 232, 167, 170, 193, 202 | 0.96, 1.11, 0.99, 0.90, 1.22, 1.21, 1.10, 1.01 |

That is about 20% at an equal commit time. Three commits remain in series: the inode's lock, the publication and the unlock. That missed the goal of 3 times the rate of 0.5.0, which `overwrite` has since [met without the lock](decisions/combined-writes.md).

| Not built | Reason, and the estimated gain |
|---|---|
| Storing the successor's lock itself | A request that a signal has just cancelled would hold a lock, and others would be refused |
| Reservations for `fcntl` ranges | The delegation covers the whole file, so a dead waiter would block the other ranges |
| The inode's lock in the predecessor's publication | A write needs its entry before it is buffered, so the predecessor must store that too, and a waiter that has died in the queue would mark the file. 1.5 times for `overwrite` |
| The unlock in the publication, if no notification is due | 1.3 times for `flock` |
| Patches without a lock, ordered by revision like appends | A change of the format, and the only design that reaches 3 times for `overwrite`: one commit and one chunk's I/O in series already take 1.9 ms of 3.3 |

`rewrite` is unchanged by all this, and slower than on 0.5.0: 12 and 13 a second against 15 and 14 on 16 mounts, with 110 commits for each rewrite against 50. The added commits are the probes by which
each reader's `open` and `read` of the unfinished file ask whether its writer is alive.
