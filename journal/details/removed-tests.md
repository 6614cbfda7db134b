# Tests of e4d441f that are gone

An independent check read each test and its successors. The cases are: (a) replaced by one as strict, (b) its subject was removed, (c) a check was lost.

| Test | Case | Now checked by |
|---|---|---|
| TestFollowerReadsAcrossMemberChangesAndTransfers | c | Follower reads are gone, but this was the only linearizability check across `member add` and the removal of an isolated replica. TestStoppedLeaderTransfersItsRole covers only transfers; TestReplaceMembersOnline has no load. TestHistoryIsLinearizableAcrossMemberChanges restores it |
| TestClientReadsFromAFollower, TestFollowerReadsNeedEachGuard, TestFollowerRefusesWritesAndUnknownRevisions | b | TestHistoryIsLinearizableUnderFaults (clients on every replica); the option: TestSettingsOfReleasedVersionsAreAccepted, TestRollingUpgradeAndOldBackup |
| TestSimulatedHistoriesAreLinearizable, TestSimulationDetectsEachRemovedGuard, TestLaggingFollowerLosesItsLease, TestHoldDelaysOnlyDependentCommands | b | Package followerread is gone. TestHistoryIsLinearizableUnderFaults, TestHistoryIsLinearizableAcrossPowerLoss |
| TestHoldPrecedesAHiddenWriteOfALeasedKey | b | It needed a follower's lease. TestNoWriteIsVisibleDuringAReadLease |
| TestWriteReportsTheHoldersOfAFollowersLeases | b | TestWriteReportsFormerHoldersAcrossAChangeOfLeader |
| TestParallelApplyEqualsSerialApply, TestConditionalPutsStayParallel | b | TestSpeculationIsInvisibleUntilApply (same generator and cache sizes, 150 steps for 100), TestEngineMatchesModelAcrossCheckpointsAndCrashes |
| TestRepeatedSplitsKeepTheTreeCompactAndSnapshotsUnchanged | b | No splits. TestHeldViewIsNotChangedByNodeReuse |
| TestParallelEvictionKeepsAllKeysAndRemovesRedundantTombstones | a | TestEvictionKeepsAllKeysAndRemovesRedundantTombstones: same assertions, 12,000 keys for 12,388 |
| TestReaderThatCannotCommitPollsAFileWithHardLinks | a | TestChangeWaitsForAReaderThatCannotCommit, "linked": no 600 ms allowance |
| TestSubscriptionPrecedesTheEndOfEveryReadLease | a | TestChangeAtAnyTimeAfterAnOpenReachesTheKernel: same body, delays to 130 ms for 90 |
| TestKernelCachesABusyDirectory | b | Attribute timeouts are gone. TestKernelCachesTheNameOfABusyDirectory, TestStoppedNodeAnswersNoCallOnABusyDirectory |
| TestReplyKeepsItsTimeoutsOnlyBeforeTheDeadline, TestReplyLosesItsTimeoutsUnderSIGSTOP | b | The reply deadline is gone. TestStoppedNodeAnswersNoCallOnABusyDirectory, TestCachedNameIsUnusablePastTheValidity |
| TestCreateCloseAndRenameTakeOneStoreRequestEach | a | TestCreateCloseReleaseAndRenameTakeOneStoreRequestEach: same body, with 4 requests for 3, because the release of the lock is a commit of its own since f39e384 |
