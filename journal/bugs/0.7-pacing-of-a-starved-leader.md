# A leader that waited for a core stopped pacing its nodes

**Found** by a model in a run on 48 machines, at 844151a5. While the leader had 31 to 54% steal time and a heartbeat took 9 to 20 ms, its send interval fell from 6 ms to 0 to 1.2. The nodes' reads rose from 12,000 to 27,000 a second.

**Cause.** The interval falls below 8,000 packets/s, and each read from a socket counted as one packet. A loop that runs every 10 ms makes at most 4,800 reads a second from 48 connections, however many packets have arrived.

**Fix.** A read counts as one packet for each three of its requests. A paced packet has 2.4 requests on average, so a healthy leader's interval can rise somewhat. That was not measured.

Three replicas in a network namespace were each stopped for 5 to 15 ms after every 2. 48 clients sent two requests in each interval, or else every 2.5 ms. Alternating runs of 12 s:

| Variant | Median interval, ms | Requests/s |
|---|---|---|
| Before | 1.8; 1.0; 2.8 | 30,500; 31,100; 29,700 |
| **Counting requests** | 5.5; 5.0 | 19,800; 20,400 |
| Taking the rate over at least 15 ms | 0; 0.5 | 29,900; 31,400 |
| Both | 5.0; 5.0; 5.2 | 19,400; 20,700; 19,500 |

I had also blamed the short time between two followers' responses, in which a leader often reads nothing. The third row shows no effect, so that change was dropped.
`TCP_INFO` has the true count, but costs a system call for each connection and counts the segments of a small MTU.

This setup does not charge for packets, so it shows that pacing continues, and not what that gains. On 48 machines a forced interval of 0 or 3 ms gave 13,800 files/s, against 15,200 with 6 ms, in one run.

**Test.** `TestPacingLastsWhileTheLeaderWaitsForACore`.
