Status: built. It replaces the rules for [stalls](slow-machines.md) and [steal time](network-commit.md#the-leaders-host).

# The leader is chosen by its commit latency

**Problem.** On 48 machines a commit took 6 ms under one replica and 9 to 12 under the others, and the role moved 12 times in 14 minutes, also back to a replica that had given it up 8 s earlier.
Steal time grows with a VM's own load, so each leader looked worse than its followers. A leader whose disk stalled for 25 ms at a time kept its role at a tenth of the rate, because only stalls of 40 ms counted.
Both rules compared a symptom with a threshold, and neither looked at a commit.

## The rule

Each second, every replica computes its **local delay**: four mean wake-up delays of a sleeping thread, the mean log write, and the wait of a random arrival for either.
The leader also has its **latency**: the mean commit, a heartbeat's round trip, and the same wait.

- A follower's expected latency is the leader's, with its own local delay in place of the leader's, and at least two shortest round trips plus that delay. A queue of requests therefore counts for both.
  It is scaled by the square of the two machines' `1 + steal / busy`, which is equal for replicas on one machine.
- The share of the latency beyond 1.25 times that, plus 1 ms, accumulates, and the leader hands over above 2. That takes 3 s at a tenfold latency, 7 s at 12 ms against 6, and for ever at 8.5.
- For ten minutes a demoted replica is expected to be no faster than it was as the leader, which corrects for a delay that the role causes. For 30 s it is also expected to be no slower, so the role returns from a worse successor.
- Each further demotion of a replica within ten minutes needs four times the score, up to 128. Half the age in seconds of a running snapshot transfer is added, because the successor starts that again.
- A replica is no successor for 30 s after a snapshot, or for twice a lag above 1 s. After a leader's death it campaigns after the others.

## Options

| Option | Result |
|---|---|
| The local delay without steal time | **Failed on 48 machines**; see below |
| Four times the weight for wake-ups | Not built. It fits those machines, but the recorded windows of the tests on one busy machine, such as 36 ms with local delays of 15 and 2, would hand over |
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
| 48 mounts and three replicas saturate one VM that has steal time | | No handover in about a minute |
| All replicas stopped for 100 ms in each 140 | It stays | Highest score 0.8 |

One run each. In the model of `TestLeadershipSettlesOnTheFastestReplica`, with 20% of noise and a spike each minute, leaders of 12, 9 and 6 ms take two transfers in ten minutes, and so do three of 11 ms.
A load that is built to defeat the records gets about 40 in an hour.

## Steal time

I had expected a sleeping thread to feel steal time as a commit does. On 48 machines the first version kept a leader with 31% of it for a whole run, at 10,250 files/s. Its local delay explained only 30% of the added latency,
because the host also stretches its work, and queues form. Typical windows of that run, whose followers had a local delay of 0.7 ms:

| Steal / busy | 0.02 | 0.34 | 0.45 | 0.84 | 1.24 | 1.67 |
|---|---|---|---|---|---|---|
| Latency, ms | 4.6 | 7.9 | 14.0 | 22.6 | 29.8 | 45.6 |
| Local delay | 0.7 | 2.4 | 2.7 | 5.5 | 9.7 | 16.9 |
| Expected of a follower without steal time, first version | 4.6 | 6.2 | 12.0 | 17.8 | 20.8 | 29.4 |
| With the square | 4.4 | 3.8 | 6.1 | 5.8 | 4.7 | 4.7 |

A leader without steal time had 4.2. The exponent is fitted to this one run, and `TestLeaderLeavesAContendedHost` replays some of its windows. No test can cause steal time.

**Cost.** Each replica has one more thread, which wakes 50 times a second. A replica's second fault within ten minutes takes 9 s to move the role, and its third 33 s.

Two cases that the old rule tolerated now cause a handover, if a follower does not share them: a stall of 200 ms in each second, and scheduling delays of 25 ms.
