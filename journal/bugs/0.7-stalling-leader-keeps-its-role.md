# The wrong replica led the store (E356)

**Found by** two testers of 0.6.0, both models. A leader whose disk stalled for 25 ms at a time kept its role at a tenth of the commit rate. On 48 machines the role moved 12 times in 14 minutes, and once to a replica that had installed a snapshot 4.5 s earlier.

**Cause.** The rules had thresholds for stalls and for steal time, and measured no commit.

**Fix.** [One rule on the measured latency](../decisions/leader-choice.md).

**Tests.** `TestLeaderWithShortDiskStallsHandsOver`, `TestLeadershipSettlesOnTheFastestReplica`, `TestReplicaIsNoSuccessorAfterASnapshot`.
