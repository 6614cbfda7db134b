Status: built. A flapping node must stay connected before it joins again. The rule for a slow leader is [replaced](leader-choice.md).

# Slow machines

## A slow leader

A leader that ran for 50 ms in each 250 ms kept its role, because no pause reached the election timeout of 300 ms. The volume fell from 1,270 to 209 files/s.

| Option | Result |
|---|---|
| A shorter election timeout | Not built. It shortens the leader's lease, and deposes leaders on busy machines |
| Followers time the heartbeats | Not built. One follower cannot tell a slow leader from its own link, and does not know which replica is better |
| The leader stops its heartbeats, as for a hung disk | Only the fallback after a failed transfer. It costs an election, whose winner can be as slow |
| Each replica measures its own missed ticks and log waits, and followers report whether they are fit | Chosen, with the transfer of a planned stop |

Only gaps of 50 ms count. The leader needs a surplus of five windows of 400 ms in which they take a third, and the successor five consecutive ones with under a tenth.
So one long pause moves nothing, and neither does a machine that is slow for all replicas. A demoted replica is no successor for 8 s, which [doubles up to two minutes](slow-stripes.md) in case the role itself is the cause.

| Run, on four cores | Result |
|---|---|
| The throttled leader, for 30 s | 1,110 files/s, against 1,099 before the fault |
| The leader and one follower run for 40 ms in each 140 ms | The other follower led after 2.2 s |
| `store bench` at its peak beside 0, 16 and 64 busy loops, 25 s each | No handover and no election |

A leader with a slow network, and an etcd leader, are not replaced.

## A replica that lags

`/health` succeeded as soon as a replica knew a leader, so a rolling restart could stop the only other current replica. Raft's heartbeat does not tell a follower how far the leader is,
so it now carries the leader's applied index. The follower times how long it takes to reach one such index after another, and is unhealthy above 5 s. A limit in entries would depend on the write rate.

## A flapping node

A node that was connected for 3 s and cut off for 9 s joined at once each time, took a lock, and made another node wait for its fence: in 40 of 40 simulated cycles.
A plain delay would only change the phase. So from its third consecutive incarnation of under 30 s, the node must first reach the store without a gap for 4 s, doubling up to 32 s.
It joins anyway after four times that period, so that a lossy network does not exclude it. The other node then waited in 7 of 40 cycles. The flapping node's own calls wait meanwhile.

## The stall 10 s after a leader's death

A fault run at peak load had shown a stall of up to 1.8 s about 10 s after the kill of a leader. The suspects were the timers of 10 s: the checkpoint interval, the retry of the
frame protocol, and the idle timeout of locks. None is the cause. The delay moves with the restart of the killed replica, which replays its log and catches up on the cores that it shares with the leader.

| Run of 5a749f4, with all processes on three or four cores | Result |
|---|---|
| Restart after 16 s: slowest call of second 10; of second 16, ms | 44, 49, 45; 176, 142, 148 |
| Restart after 10 s, on tmpfs: slowest call of seconds 10 and 11, ms | 199, 224, 278 |
| The same, but the restarted replica gets its own core | 60, 132, 89 |

With `store bench` alone, the leader's writes fell from 7,900 and 4,600 a second to 2,600 and 1,100 for four to seven seconds after a restart on shared cores. On its own core they fell from 5,100 and 5,200 to 3,600 and 4,600,
within the noise of the run. No write took over 66 ms in the leader. The slowest call after any restart was a contended `flock` at 0.99 s; 1.8 s did not recur.

Nothing was changed then. A replica that has its documented four cores does not disturb the others' CPUs. It does take the leader's network, so the catch-up is now [paced](replica-catch-up.md#the-rate-of-a-catch-up).
