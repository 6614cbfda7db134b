Status: built.

# A lease ends only when that helps another node

## Problem

`short_outage_fails_all_writers.py` cuts 4 nodes off from the store for 6 s. No node needs another's file, yet the store expired every lease, each writer failed and its
file was marked. With this rule none of its 20 writers fails, and no node rejoins. NFSv4's courteous server keeps an expired client's state in the same way.

## Rule

Every member takes the one-hour lease that etcd already needed, and its peers end it. Package `membership` has the states.

| Question | Options | Chosen |
|---|---|---|
| What shows silence? | The commits of the read horizon are replicated and survive an election, but have stalled for 33 s under overload | The age of the lease |
| When do the caches end? | A wait of 2.1 s after the end of the lease, as before, adds to every takeover | A silence key stops the heartbeats from extending the validity, so that wait runs during the silence |
| Where is that key? | In the alive key's value, a full etcd would refuse the member's rebuttal | Its own key, which a deletion rebuts |
| Who fences? | The waiter would save a poll, but two hosts could reset a SCSI disk at once | The coordinator, which is now the oldest member that is not silent |
| What after a common outage? | The first node to return sees every lease overdue | It judges nobody for half of its own outage, at most 10 s. A check also counts only if its own lease is fresh |

A call needs a member if it waits for its lock, queue position, acknowledgement or buffered appends, or for space or quota. A time lease expires by itself. A silent
compaction owner is replaced without a fence. The end of the process, which the file fence sees, also ends the lease.

With a node's daemon paused for 30 s under SQLite in WAL mode, `samtools sort` and a redirection, on each store, no job failed and no file was marked.

A member that has only copies of what the call changes is [skipped](skipped-members.md) instead.

## The takeover

The slowest conflicting call of `fault_matrix.py` on 4 nodes with the file fence. It was 7.3 s before.

| Fault | Seconds |
|---|---|
| The node is killed | 3.1; 3.3; 3.1 |
| It is cut off | 5.0; 4.6 |
| It is frozen | 5.1 |

A silence is confirmed after 3.3 s, and ending the lease then was built first: a takeover took 2.7 to 3.7 s in the simulated store. But a cut of 3 s was then enough for a fence, which still
[fails each job that makes a call](reclaim-after-a-fence.md#results). So a lease ends that early only if the process is known to have ended, or is replaced on its host. `takeoverAge` is the choice.

At a3ad9624, on a loaded machine, it took 3.4 and 3.3 s after a kill, and 5.2 s in a freeze. The aim of 3 s is missed: the first is 1 s of age, a poll and the 2.1 s of validity, and the second is `takeoverAge`.

The stall that has been reported 10 s after a leader's death [follows the restart of that replica](slow-machines.md#the-stall-10-s-after-a-leaders-death).

## Real jobs

These runs have [the jobs of the upgrades](reload.md#upgrades-under-jobs), once each.

| Fault | Real jobs that failed | Pipeline jobs that failed | Fences |
|---|---|---|---|
| One of 3 nodes frozen for 30 s, and nobody needs its files | 0 of 19 | | 0 |
| All nodes cut off for 60 s | 0 of 41 | 0 of 22 | 0 |
| The NBD server's writes stall for 45 s | 0 of 41 | 0 of 22 | 0 |
| All disk writes fail for 5 s | 0 of 41 | 0 of 21 | 0 |
| One node frozen for 30 s, and its files are needed | 10 of its 11, and 2 of the other 30 | 22 of its 22 | 1 |

Only the last marked files, 32 of them. Of the two other jobs, one got the frozen node's lock, and the `fsync` of the other reported that node's lost write. No consumer accepted a partial file.
The script reported one unreadable name, which was the marked output of a failed call. So one needed file still fails a node's other jobs, until [the reclaim](reclaim-after-a-fence.md) is safe.

The script's own disk faults no longer reach the NBD server, and two runs passed without any fault. The rows above used the hooks of a test build.

## What went wrong

- Each join read the age of every lease, which took 172 requests for each of 200 concurrent joins. It now reads only those on which it depends.
- A snapshot counted a dead node's outputs as running for the whole grace. It now treats a silent node's as incomplete.

## Cost

On the bundled store each member now makes one read and two requests for a lease's age every 400 ms, as it did on etcd. No request of a file operation changes.
While a node is silent, no freed space is reused, unless a write needs it.
