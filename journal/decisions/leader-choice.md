Status: built. It replaces the rules for [stalls](slow-machines.md) and [steal time](network-commit.md#the-leaders-host).

# The leader is chosen by its commit latency

**Problem.** On 48 machines a commit took 6 ms under one replica and 9 to 12 under the others, and the role moved 12 times in 14 minutes, also back to a replica that had given it up 8 s earlier.
Steal time grows with a VM's own load, so each leader looked worse than its followers. A leader whose disk stalled for 25 ms at a time kept its role at a tenth of the rate, because only stalls of 40 ms counted.
Both rules compared a symptom with a threshold, and neither looked at a commit.

## The rule

Each second, every replica computes its **local delay**: four mean wake-up delays of a sleeping thread, the mean log write, and the wait of a random arrival for either.
The leader also has its **latency**: the mean commit, a heartbeat's round trip, and the same wait.

- A follower's expected latency is the leader's, with its own local delay in place of the leader's, and at least two shortest round trips plus that delay. A queue of requests therefore counts for both.
- The share of the latency beyond 1.25 times that, plus 1 ms, accumulates, and the leader hands over above 2. That takes 3 s at a tenfold latency, 7 s at 12 ms against 6, and for ever at 8.5.
- For ten minutes a demoted replica is expected to be no faster than it was as the leader, which corrects for a delay that the role causes. For 30 s it is also expected to be no slower, so the role returns from a worse successor.
- Each further demotion of a replica within ten minutes needs four times the score, up to 128.
- A replica is no successor for 30 s after a snapshot, or for twice a lag above 1 s. After a leader's death it campaigns after the others.

## Options

| Option | Result |
|---|---|
| Lower thresholds for stalls | Not built. It does nothing against the moves for steal time |
| Try each replica in turn, and keep the best | Not built. It moves a healthy leader, and the load and the hosts change between trials |
| Round trips between all pairs of replicas | Not built. It needs new messages, and the leader's are longer under any load. So a leader with only a slow network still stays |
| Time the runtime's ticker | Not built. An idle process gets timers up to 1 ms late, and a busy one on time |
| Means without the wait of a random arrival | Not built. A stall of 450 ms in each 1,125 gives one client's 1,350 commits a mean of only 0.8 ms |
| A record of the latency that expires after 30 s, doubling | On paper, 15 transfers in 15 minutes among three equally slow leaders |
| Drop a record once another leader is three times as fast | **Failed in the model.** It dropped the record of a distant replica, and made 8 transfers in ten minutes. Records are now ignored only while a leader is three times as slow as it began |

## Results

| Run | Before | Now |
|---|---|---|
| The leader's disk stalls for 25 ms, without a gap | It stays | It hands over after 2.3 s |
| For 450 ms in each 1,125; for 150 in each 375 | | 3.4 s; 3.4 s |
| The store's 100 tests on three shared cores, at a load average of 40 | | Highest score without an injected delay: 0.4 |
| All replicas stopped for 100 ms in each 140 | It stays | Highest score 0.8 |

One run each. In the model of `TestLeadershipSettlesOnTheFastestReplica`, with 20% of noise and a spike each minute, leaders of 12, 9 and 6 ms take two transfers in ten minutes, and so do three of 11 ms.
A load that is built to defeat the records gets about 40 in an hour. No test can cause steal time, so whether four wake-ups are the right weight for it is open:
compare `leasefs_store_local_delay_seconds` with `leasefs_store_commit_latency_seconds` on such hosts.

**Cost.** Each replica has one more thread, which wakes 50 times a second. A replica's second fault within ten minutes takes 9 s to move the role, and its third 33 s.
