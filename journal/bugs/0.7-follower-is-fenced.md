# A node that only cached or followed was fenced (L400, L303, K26)

**Found by** the testers of 0.6.0's cluster and store.

**Symptom.** While a node was paused for 5 s, another's rename of an old directory, its `chown`, or after an election its change of any file, killed the paused node's lock holders and marked its outputs.
So did a change of a file that the paused node was only reading.

**Cause.** Each wait for a silent member ended its lease. After an election the store reports all members as former lease holders, until each read horizon has passed it, which a silent member's never does.

**Fix.** Such a member is [skipped](../decisions/skipped-members.md).

**Tests.** `internal/vfs/skip_test.go`, `TestPausedReaderIsSkippedAndCatchesUp`, `TestRenameOfADirectoryOfAnEarlierLeaderFencesNoPausedNode`, `TestRestartOfTheLeaderFencesNoPausedNode`, and the simulation.
