Status: current, but its figures are superseded by [pacing](pacing.md).

# The limits on 48 and 128 machines

**Problem.** 0.3.0 published about 6,000 files/s on 48 machines, against a goal of 15,000. [Scaling](measurements-0.4.md#scaling) has the cluster and the current figures.

## The disk

The VMs' kernel has no NBD, ublk or NVMe over TCP. `nbdfuse` adds a process and a blocking call to each request, and does not stripe. So the node got its
own NBD client on the event loop. The servers still run nbdkit, whose fence was tested. The client was not measured against `nbdfuse` alone.

- It never reconnects, because a replaced process could then write with its successor's access.
- A write without a reply may still wait in a server's socket. It therefore returns only after the agent has switched its own node off.
- Nodes that list the stripes in different orders would overwrite each other, so the index is in the export's name.

## The network's roofline

An echo server on an 8-core VM, with 48 clients and 200 bytes, answers about 15,000 requests/s in 3 ms, 21,000 in 4.6 ms, 31,000 in 6 ms and at most 35,000.
Five pairs of such VMs carried 64 to 264 MB/s, so the three best became the replicas, and one VM led in all compared runs. Its speed still drifted: the
same log write took 0.6 to 2.0 ms, and one build gave 12,000 to 14,500 files/s.

## Steps

These are single runs of 4 to 6 s, so only the second column is good evidence. Files/s are for 48 nodes and `--task-share 1` unless stated.

| Change | Evidence | Files/s | Kept |
|---|---|---|---|
| Start | The leader sent 45 to 50 MB/s, and a commit took 19 to 34 ms in it | 10,058; 11,572 | |
| 4 log entries in flight, not 2, and more event loops | The pipeline was always full. The leader's VM changed too | 17,864 | Yes |
| Compress Raft messages with S2 | 65 to 32 MB/s; commits 11.5 to 9.7 ms | 15,209 to 18,809 | Yes |
| Shard the table of read leases | In a trace of 1 s, the four loops waited 1.5 s for its mutex. Reads 8.1 or 10.3 to 7.2 ms | 18,056; 21,682 with 96 workers | Yes |
| Fewer reads in flight, prefetches included | Incoming packets 40,000 to 24,000/s | Default directories: 12,419 to 12,732 and 14,282; with one read and one lane 15,425 | Yes, by latency |
| Do not defer the third replica when commits are slow | Commits 10.0 to 9.0 ms | Default directories: 14,452 | Yes |
| One lane, and no expediting without waiters | 128 nodes: round trip 14 to 11.5 ms | 128 nodes: 15,976 to 20,665. 48: 22,799 to 20,552 | Only from 8 ms |
| Leases of 6 round trips, not 3 | 5.2 to 4.5 keys read for each file | 22,110 to 23,705; 22,877 to 23,133 | Yes |
| Predict conditional puts in parallel apply, and answer large groups on another goroutine | 140 of 185 groups a second had a serial fallback. Apply 93% to 67% busy | 19,984 and 19,926 to 22,764 | Yes |
| Reno in place of BBR | | 10,485 to 10,383; default directories 11,366 to 10,596 | No |
| 12 entries in flight; the store at nice 0 | | Default directories: 12,913; 12,362 | No |
| `--apply-backlog` 0; 12 KiB; 64 KiB | Serial apply was 78 or 95% busy | 24,642 and 20,600; 22,711; 22,877 to 24,969 | No |

Wrong guesses:

- That long reads were only the network's queue. They stayed at 8 ms with half of the packets, which led to the trace.
- That every prefetch may wait for the read in flight. With a round trip of 15 ms, a fifth of the lookups then missed their lease. Letting all with another waiter
  bypass it doubled the read requests, so only long queues do.
- That parallel apply cost more than it gave. It was mostly not running. The suspect was the false compare of a directory time that does not rise;
  the fallbacks were not counted again after the fix.

## Against the floor

The floor is a prototype with the same requests and log writes, but no guards, locks or storage engine. Runs in rotation, over 20 minutes:

| Load | 0.3.0 | Floor | Floor with prefetch and follower reads | Commit 549b858 |
|---|---|---|---|---|
| Default directories | 6,201; 6,830; 4,484 | 8,113; 9,207; 9,087 | 12,137; 16,805; 14,823 | 14,468; 11,998; 14,192 |
| `--task-share 1` | 12,841; 13,648; 15,137 | 39,371; 38,017 | | 23,018; 24,699; 23,407 |
| The same on 128 nodes | | 27,744; 22,225; 23,104 | | 19,345; 20,975; 18,828 |

Prefetch and follower reads do not add up because both remove the same wait. After either, what remains under the directory's lock is the unlink's commit.

## Other configurations

Commit 549b858, default directories, medians and ranges of three runs: 14,200 (12,000 to 14,500); with the default sizes 13,400 (12,200 to 14,100); with five
replicas 11,500 (10,700 to 11,900). At 9,500 files/s the write p99 was 177 ms (98 to 758).

## Not solved

[pacing.md](pacing.md) continues from here.

- The leader could hold its replies and send one packet to each node every few milliseconds. Only a network that limits packets would gain, so it was not built.
- Workers that make their task directories together queue for the parent's lock, and lookups wait behind them: up to 7 s with 96 workers. In one run of 30 s they also
  removed them together, which gave 12,135 files/s where a short run on another leader had 17,864, and a delete p99 of 6 s. The runs above end before that phase.
- Creates and deletes oscillate with twice the retention as their period, so a run must measure a whole period. The early runs did not.
- One disk VM was lost during the final runs, which continued with 7 stripes.
