Status: built. A replaced replica needs one snapshot at any size of the state. It then [closed its lag](../hundred-million-files.md#the-catch-up) at 13,000 files/s, but not at 35,000 on a busy machine.

# The leader keeps its log on disk for a follower that is catching up

## Problem

The leader kept at most 768 MiB of log for a follower, in memory, and released its segments at each checkpoint. A snapshot that takes longer than
that much log arrives too late: the follower needs the next one at once. A review of the code predicted this at the user's peak, 15,000 files/s with 5 GB of state.

## Reproduction

Three replicas on one busy 32-core VM with one disk, filled by `store bench --cold-files 40000000` (4.6 GB). During `store bench --rate RATE`, one follower
was killed, emptied and restarted. Each row is one run.

| Version | Files/s | Snapshots | Transfer, s | Leader's log, peak |
|---|---|---|---|---|
| 0.5.0 | 15,000, `--batch 2` | 1 | Under 30 | 50 segments |
| New | 15,000, `--batch 2` | 1 | Under 30 | 39 segments |
| 0.5.0 | 35,000, `--batch 4` | **4 in a row, until the load ended** | 28 to 32 | 50 segments |
| New | 35,000, `--batch 4` | 1 | 29 | 288 segments (2.3 GB) |
| New | The same, two more runs | 1; 1 | 28 in the second | 266 in the second |

So the prediction was wrong for `store bench` at 15,000 files/s, and right at 35,000. Real mounts were not tried; they write more keys for each file.
The first two rows sampled the log of the replica that led before the restart, which may not have led after it.

**Open:** in the last run the follower still took entries from the leader's disk after 120 s, and the log had stopped growing quickly but not shrunk. The machine's load
average was 40, and the follower starts with a cold cache. It was not measured whether its apply or the leader's reads set that rate.
`/health` of the follower passes once the snapshot is installed, whatever its lag. Each restart of the emptied replica also causes one election of about 380 ms, by design: only a new term makes the leader forget what that replica had stored.

## Options

| Option | Result |
|---|---|
| A larger limit in memory | Not built. 400 million files need six minutes of log, tens of GB |
| A second file for the follower's entries | Not built. It doubles the leader's log writes just when it also sends a snapshot |
| The follower spools appends during the transfer | Not built. Raft sends nothing to a follower in its snapshot state, so this needs a second protocol |
| Read the segments inside `Storage.Entries` | Rejected on paper. Raft calls that under the replica's mutex, so each 8 MiB read would stall commits and heartbeats |
| **Keep the segments, and load them in the background** | Chosen |

`Entries` may return fewer entries than requested, and Raft's `maybeSendAppend` then sends an empty append or nothing, and tries again at the next response.
Any error other than `ErrCompacted` panics, and that one starts a snapshot, so it is the fallback after a failed read.

A segment still holds the entries that a later term has replaced. The storage keeps the first index of each term, and an index with its term identifies one entry.

## Limits

- The log for a follower takes at most twice the state plus 768 MiB, and never more than the space that stays free. Beyond that a snapshot is cheaper.
- Released segments cannot be taken back. A follower that returns after its entries were released, but finds them in memory, is still served from there.
- Deleting hundreds of segments at once would block the next append, so each new segment deletes at most 16.
