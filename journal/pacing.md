Status: current.

# Pacing, task directories and 128 nodes

**Problem.** [network-limits.md](network-limits.md) ended at 14,200 files/s in default directories, 23,400 in task directories before any `rmdir`, and 19,300 on 128 nodes.

Other tenants changed a VM's speed within minutes: one build gave 7,000 and 20,900 files/s in consecutive runs with different leaders. So most variants were switched every 2 s
inside one run, on all machines at once. Their rates are 0.7 times the creates plus 0.3 times the deletes, because those two oscillate.

## The network has a knee

An echo server with 128 clients, 4 KB requests and 2 KB responses answered 18,500 a second in 6.8 ms. With 8 ms between a client's requests it answered 14,700 in 3.2 ms. Under `bench publish`,
a TCP reset from the leader's kernel took as long as a read, so the queue was in the network. One read and one commit in flight for each node kept it full, and a commit passed it twice.

| Variant | Load | Without | With | Kept |
|---|---|---|---|---|
| The leader's interval | Default directories, two runs | 17,800; 16,800 | 19,600; 20,300 | Yes |
| The same | 128 nodes | 20,500 | 25,800 | Yes |
| A fixed 8 ms | Task directories | 21,200 | 24,400 | |
| Prefetches wait too | Default | 21,200 | 21,800 | Yes |
| Commits with waiters at the directory's lock wait too | Default | 21,800 | 19,200 | No |
| Such a commit needs two waiters to skip the wait | Default | 19,400, with 16,000 commits/s | 19,500, with 13,700 | Yes |
| 8 or more log entries in flight, not 4 | Default | 19,600 | 20,300 with 10 | Yes |
| The execution thread builds no entries | 128 nodes | 24,200; commits 19.9 ms in the leader | 25,800; 15.1 ms | Yes |
| Lookup prefetch, which existed | Default | 10,800 | 20,300 | Yes |
| `mount --nice -15`, separate runs | Task | 22,000 | 27,000 | Yes |
| Parallel apply, separate runs with 96 and 192 workers | Task | 22,500 | 23,200 | No |
| [Follower reads](follower-reads.md#removed), separate runs | Default | 21,200 | 16,400 | No |

The leader sets the interval, because a client cannot tell a queue from its own slow VM. The first controller, 8 times the delay beyond 1 ms, settled at 4 ms. The present one settles near 8 on 48 nodes, and a fixed 12 was still
5% better. It is bounded by the round trip so that a LAN's jitter causes no wait, which was not tested on a LAN. Loopback packets do not count.

Not built: holding the responses of commits for the next read's, which on paper only moves the wait; and followers as relays, because execution limits the rate before packets do.

## rmdir

The reader of a task directory still holds its lock. An RMDIR took 57 ms and came twice: a failed commit, reads, 50 ms of waiting, ESTALE, and more reads. All of that held the parent's lock and a
barrier for walks through it. The permission check before that lock now recalls the locks of an empty directory, and one RMDIR takes 21 ms. The worst second's delete p99 fell from 7.3 s to 0.3 s, and its rate rose from 13,500 to 16,200.

Leaving the barrier out, which is unsafe, gained 4%. Commit 22505b8 avoided it by withdrawing the name early, and changed the rate by +0.4% and -1.6% while the leader was the limit. It was removed.

## Collapse under overload

With 64 workers on 128 nodes the rate fell to 17,400, an OPEN took 43 ms, and a file needed 4.3 operations. I had blamed expired leases. But the leader's table of pending writes had 4,096 buckets, and 20,000 pending keys
made it refuse 75% of unrelated leases, so readers subscribed. With 32,768 buckets and 56 workers, on another leader's VM: 29,200 files/s, 0.6 ms and 3.3 operations.

## Results

Commit 305b846, alternating with the floor. The machine budget ended before three rounds, and three of the 128 VMs were lost.

| Load | e4d441f, without choosing VMs for each run | 305b846 | Floor |
|---|---|---|---|
| Default directories | 14,700 | 21,500; 25,800 | 14,900 with `-exact-times -prefetch -max-batches 2` |
| Task directories; the floor's run ends before `rmdir` | 19,900 | 26,900; 29,000 | 39,700 |
| The same on 125 nodes | | 31,700 | 63,100 with 64 workers and `-max-batches 1` |

So the network can carry 60,000. The leader's execution thread is 90% busy at 29,000, half of it in loading the tree's paths into the CPU's cache.
