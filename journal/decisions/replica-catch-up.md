Status: built. The catch-up is paced, and the log is also kept for a replica that is down. A replaced replica needs one snapshot at any size of the state. It then [closed its lag](../hundred-million-files.md#the-catch-up) at 13,000 files/s, but not at 35,000 on a busy machine.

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

## A replica that is down

On 48 machines, 8 s at the peak exceeded the 64 MiB in memory. A file takes 2.3 KB of log, or 34 MB/s at the peak. A new leader knows nothing of its dead predecessor's log, so the heartbeat now carries
the last index that all members have, and every replica keeps its segments from there. The limit is the one above, and 96 times `--retained-log`. More memory was not an option: two minutes are 4 GB.

At 15,000 files/s of `store bench`, a leader that was dead for 45 s caught up from its successor's log in 29 s, and the clients kept 96% of their rate in the worst second. With 40 million files, 20 s were not made up within
the 19 s that the run had left. The follower's apply sets that rate; a third of its CPU time went to cold keys in a smaller run.

**Cost.** Meanwhile the others fill new segments with zeros instead of reusing old ones, which doubles their log writes. A restart would have read all of them, so it now starts at the last segment that it needs, and does not notice damage in earlier ones.

## The rate of a catch-up

On 48 machines a snapshot left the clients 25% of their rate. A limit on each replica's egress reproduces that: the transfer fills the queue that appends and responses share.

| Option | Result |
|---|---|
| A fixed rate, as for a backup | Not built. None suits both a tunnel and an idle store on a fast network |
| The other follower sends the snapshot | Not built. It is then the only follower of the quorum, so each commit still passes that queue |
| `SO_MAX_PACING_RATE` | Not built. A client's goroutine would still compress the backlog's appends before its own log write |
| **A rate that follows the commit latency** | Chosen. It aims at 1.1 times the latency of every eighth 100 ms, in which nothing is sent. It is at least twice the log's rate, and unlimited without commits |
| Raise it whenever the sender has waited | **Failed.** Beside a follower that applied slowly it reached 700 MB/s on a link of 250, and bursts cost up to 21%. It now rises only if 70% was used |

Three replicas with eight cores each, in network namespaces with `tbf` at 2 Gbit/s, and 0.66 GB of state on tmpfs. `store bench --clients 4` in a closed loop, three alternating runs on a quiet VM:

| Share of the clients' rate | 7b06ac36 | 541266db |
|---|---|---|
| Of that with three current replicas, afterwards: mean; worst second | 65, 59, 55%; 23, 26, 41% | 92, 88, 100%; 83, 77, 91% |
| Of that with one replica down, before: mean | 54, 45, 46% | 75, 68, 75% |
| Time until it has caught up, s | 5, 4, 4 | 10, 9, 12 |

The third replica itself costs these clients a fifth. At 15,000 offered files/s the worst second had 55% before and 94% with the first version, in one run each.
On 48 machines at 11,000 files/s, that version sent 50 to 140 MB/s for 8 s at the full rate. Then the leader's steal time rose from 8 to 52%, and the clients kept 47 to 80% for 5 s, although the pacer had fallen to 20 to 39 MB/s. The log then followed at 70 to 92.
The transfer's CPU time may have caused that steal time. The leader [now hands over](leader-choice.md#steal-time) for it, which was not measured there.

**Limits.** The time without redundancy doubles under load. A follower that shares its cores with the leader slows it by applying, also while nothing is sent, and the pacer takes that for the baseline: on three cores for everything, the clients fell to a few percent of their commits.

## Stalls of a leader with a large state

None was found. With 40 million files on ext4 and `store bench --rate 15000`, no write took over 33 ms in the leader in any second with a checkpoint or a collection. The leader's death cost one second, and the next had the previous mean of 2 ms.
The clients' p99 over the 65 s was 17 ms, and their longest write 508. With 6 million files just populated, a full cache and a heap goal of up to 2 GB, the longest was under 33 ms too. A run through 48 mounts was overloaded by steal time, and shows nothing.
