# Removed tests

## Tests of b0b4955

This review was made by a model that wrote neither the removals nor their replacements. It compares each of the 106 removed test functions, as it was
just before its removal, with its successors. The 33 tests that restore coverage are model-written too.

| Verdict | Count | Meaning |
|---|---|---|
| As strict | 35 | A successor has the assertions, or stricter ones |
| Subject removed | 21 | The code is gone, or the scenario is refused |
| Restored | 29 | A check was lost, and a test now has it again, under today's rules |
| Other assertion | 11 | It was an expected failure. Its successor is strict, but asserts another property |
| Weaker | 10 | The product or its tests guarantee less than before |

The table at the end has the verdicts of this first review. [A second pass](#the-weaker-and-other-assertions) has since changed those of the last two kinds.

### Findings

No restored test showed lost data or a wrong answer. It left two cases:

- **A new name could precede the removal of the writer's entry (fixed).** If the node takes the last `close` for that of a duplicate, only the release removes the entry,
  and `rename` and `link` did not wait for that. A crash in between marked a complete file under its final name, also on a mount (TestCrashMarksNoRenamedOutputThatWasOpenTwice).
  A new name now finishes each handle whose RELEASE the node has read. E55 has the time before that.
- **The io_uring probe still uses the mount itself if it cannot clone it** (`openProbeRoot`), so an immediate `umount` can give `EBUSY`.
  That now needs a failure of `open_tree` for root, or a mount that is covered or made unbindable before the node serves it. E42 lists it.
  With the clone forced to fail, TestUnmountSucceedsDuringTheRingProbe failed in 19 of 20 runs, and otherwise in none.

### What was checked

- Each of the 33 tests passed 20 runs on 4 cores, partly beside builds, and one run with the race detector.
- A draft of TestSQLiteConnectionOutlivesAnotherLostLock failed 2 of 20 runs, because the descendant could exit at the end of its input before its `SIGKILL`. With that pipe held open, it passed 60 of 60.
- Each failed with mutated product code. The mutations were applied in five groups, and some are coarse, such as a node that kills no holder. So they show that a test can fail, not that each assertion can.
- The successors that already existed were read, but neither run nor mutated, and most of their helper functions were not read. The controls on ext4 were not repeated.
- These rows were not checked in depth, because the assertions or scenarios are in such helpers: the six rows of 6db8eb07, TestDeadlockedWritebackEndsWithoutAFence,
  TestSynchronousAppendThatIsCutMarksTheFile, TestUnlockPublishesNoPartOfAWriteOfUnknownLength, TestZeroingAfterTheReleaseTimeoutKeepsARemoteWrite,
  TestAppendStaysWholeAfterAFailedReadOfItsFirstCall, TestAppendOfA32BitProgramStaysWholeAfterAFailedOpenOfAuxv, TestAppendAfterEFAULTIsANewCallAfterAFailedOpenOfTheWriteCount,
  TestKilledNodeExitsWhileASubmittedAppendWaitsForAnotherMount and TestReadmeNamesEachTestOfAKnownBug.
- Tests that kept their names were not reviewed.

| Test | Commit | Replacement or reason | Verdict |
|---|---|---|---|
| TestConcurrentCallsOfAllSizesShareTheWindows | a16180ca | Same name, against a replica's grpc-go server | Restored |
| TestStreamOutlastsItsWindowAndSeesEndAndCancellation | a16180ca | The own HTTP/2 server is gone. TestReplicaExitsWhileClientsDoNotReadItsStreams has streams that exceed their window | Subject removed |
| TestErrorsKeepTheirCodeAndTheConnection | a16180ca | Same name, against a replica. The encoding and truncation of a status message are now grpc-go's | Restored |
| TestHolderOfAValidLockOfAnOverlappingNodeCanChangeFiles | c4b83147 | A new mount is refused while an earlier node has locks: TestNewMountWaitsForTheLocksOfALazilyUnmountedNode, TestSupersededNodeGrantsNoLock | Subject removed |
| TestHolderOfALockOfAKilledOverlappingNodeChangesNothing | c4b83147 | TestHolderOfALockOfAPausedOverlappingNodeCannotStoreToAMapping requires the refused mount, and the kill of the holder | As strict |
| TestHolderOfALockOfAFencedOverlappingNodeChangesNothing | c4b83147 | That mount is refused, also beside a paused node: TestHolderOfALockOfAPausedOverlappingNodeCannotStoreToAMapping | Subject removed |
| TestGrantWithoutABitmapCoversOnlyExistingKeys | 77797b89 | TestGrantWithoutABitmapCoversNoKey. Nothing checked the new, stricter rule | Restored |
| TestResponseToAnOlderClientHasNoUnknownFlag | 77797b89 | Clusters with 0.4 are unsupported; the changelog has the upgrade step | Subject removed |
| TestReceiverThatIgnoresTheOfferGetsPlainMessages | 77797b89 | Clusters with 0.4 are unsupported | Subject removed |
| TestSettingsOfReleasedVersionsAreAccepted | 77797b89 | Two retired settings are no longer accepted; the changelog has the upgrade step | Weaker |
| TestDeadlockedWritebackEndsWithoutAFence | 24bbfeb9 | TestOnlyTheDeadlineOfARecallEndsTheWaitForWriteback: the deadlock now ends in a fence (E9), because the earlier timeout lost stores | Weaker |
| TestCleanStopAtTheQuotaOfEtcdMarksNoClosedFile | 24bbfeb9 | Same name. TestCloseWaitsAtTheQuotaOfEtcd had neither the stop nor the restore | Restored |
| TestOnlyASendfileBesideAnOwnAppendIsAKnownBug | 595fd08f | The tolerance is gone. TestConcurrentCallExcusesNoError requires the violation | Restored |
| TestSynchronousWriteAfterAShortWriteWaitsForSubscribers | 7e90a1a4 | TestSynchronousWriteAfterAFailedWriteWaitsForSubscribers: the first call now fails without an effect. Also TestSynchronousWriteAfterAShortWriteOutlastsARefreshThatNeedsItsLock | As strict |
| TestFlockUnlockReportsTheLossOfAnInheritingProcess | 5393d6a6 | TestFlockUnlockLeavesTheLossOfAnInheritingProcessToItsDescriptor: the unlock succeeds, as on ext4 (W14) | Other assertion |
| TestHolderOfLostLockGetsErrors | 5393d6a6 | TestHolderOfLostLockIsKilled. The failing read of a surviving holder was unchecked for each kind of lock: TestHolderOfLostLockGetsErrorsOnAReadOnlyMount | Restored |
| TestEveryStatUpdatesTheKernelSizeAfterAPrivilegeCheck | 03276064 | TestEachStatAfterARemoteResizeUpdatesTheKernelSize needs no privilege check | As strict |
| TestStopFailsIfItCannotPublishDirtyPages | 85c8ee6d | The stop now waits: TestStopWaitsForBlocksForDirtyPages. TestForcedUnmountMarksFileWithDirtyPages has the error message | As strict |
| TestKnownBugFailedStoresAfterLastCloseReachNoCaller | 85c8ee6d | TestStoresToAHoleOfAFullVolumeFailInTheirProgram | As strict |
| TestAppendAfterAPieceThatGaveUpItsLockIsNoContinuation | ad31ad7c | No write has an unknown length: TestLargeAsynchronousAppendsAreRefused | Subject removed |
| TestAppendAfterARemovalThatGaveUpTheLockIsNoContinuation | ad31ad7c | No write has an unknown length. On mounts: TestFullRingAppendAfterAnUnlinkOfAnotherName | Subject removed |
| TestSynchronousAppendThatIsCutMarksTheFile | ad31ad7c | TestSynchronousWriteThatIsCutMarksTheFile: same assertion, for a write of known length | As strict |
| TestAppendOfUnknownLengthIsNotCutByAFullVolume | ad31ad7c | TestLargeAsynchronousAppendsAreRefused, TestAppendOfKnownLengthIsStoredWholeOrRefused | Subject removed |
| TestUnlockPublishesNoPartOfAWriteOfUnknownLength | ad31ad7c | No write has an unknown length. TestUnlockPublishesThePrefixOfAWriteThatStalls has the limit for the others | Subject removed |
| TestMayDescend | 3760d84c | The guess of descent is gone. Its check of a kernel without `children` files is TestListDescendantsWithoutChildrenFiles | Restored |
| TestRefusalsForALostLock | 3760d84c | The checker's excuse for these refusals is gone | Subject removed |
| TestOrphanOfALockHolderChangesNothing | 3760d84c | An orphan with the descriptor is killed: TestOnlyHoldersOfALostLockAndTheirDescendantsAreKilled. One without it was refused, and now continues, as on ext4 (L5) | Weaker |
| TestOrphanOfALockHolderOfAKilledNodeChangesNothing | 3760d84c | As above. Restored for a node that dies with its watchdog: TestDescendantOfAHolderOfANodeKilledWithItsWatchdogChangesNothing | Weaker |
| TestHolderOfALostLockExecutesPrograms | 3760d84c | TestHolderOfALostLockIsKilledDuringAnExecve | As strict |
| TestOrphanedSessionLeaderUnderASubreaperChangesNothing | 3760d84c | TestOrphanedSessionLeaderOutlivesAKilledHolder, with its own control on a local file system (L5) | Other assertion |
| TestWriteAfterALostLockMarksALogWithUnsyncedWrites | 3760d84c | Same name, for killed holders | Restored |
| TestWriteAfterALostLockMarksALogWithoutUnsyncedWrites | 3760d84c | Same name, now strict, after a fence, a crash and a stop | Restored |
| TestSQLiteConnectionOutlivesAnotherLostLock | 3760d84c | Restored under the same name for an unrelated connection. A holder's descendant is now killed, and the test requires that | Weaker |
| TestHolderOfALostLockCannotMapAFileForWriting | 3760d84c | TestHolderOfALostLockCannotStoreToAMapping; for a surviving holder, TestHolderOfALockOfANodeKilledWithItsWatchdogChangesNothing | As strict |
| TestFaultAndDirectWriteThroughALostLockFail | 3760d84c | Same name, with both requests pending at the fence | Restored |
| TestHolderOfALockOfAKilledNodeChangesNothing | 3760d84c | TestHolderOfALockOfANodeKilledWithItsWatchdogChangesNothing has the same assertions. With a live watchdog, the holder is killed | As strict |
| TestHolderOfAMappedLockOfAKilledNodeChangesNothing | 3760d84c | TestHolderOfALockThatOnlyAMappingKeepsIsKilled. Added: TestDescendantOfTheHeirOfAMappedLockChangesNothing | As strict |
| TestExitOfAThirdOverlappingNodeKeepsALockValid | 3760d84c | Same name. Its first replacement was removed in c4b83147 | Restored |
| TestWriteAfterALostLockFailsItsDescriptorAndMarksOnlyAnOutput | 3760d84c | Same name, through the holder's parent. A log with `O_APPEND` now counts as an output | Restored |
| TestLockHoldersRefusedWriteMarksAFileThatAnotherNodeHasChanged | 3760d84c | Same name. The file of a holder that is killed after its own `fsync` is no longer marked | Restored |
| TestRestartRefusesOnlyProcessesThatHeldALock | 3760d84c | TestCrashKillsOnlyProcessesThatHeldALock: the same seven cases | As strict |
| TestRestartRefusesTheHolderOfALockThatWasLostInAFence | 3760d84c | Same name, for a holder that the fence spares | Restored |
| TestOpenWriterKeyOutlastsEachFlush | de348a10 | TestWriterEntryOutlastsEachFlushOfADuplicate | Restored |
| TestNewNameFollowsTheDeletionOfTheOpenWriterKey | de348a10 | Restored as TestNewNameFollowsTheRemovalOfTheWriterEntry and TestNewNameFollowsTheRemovalOfTheEntryOfAReleasedHandle | Restored |
| TestUnwrittenOutputStaysRecordedAsOpenAfterItsLockIsIdle | de348a10 | Same name, for the entry in the record | Restored |
| TestSharedChangeHasTheOpenWriterKeyUntilClose | de348a10 | TestSharedChangeIsRecordedAsOpenUntilClose. Its truncations are to size 0 or by an appender, which the new rule leaves unfinished | Restored |
| TestCloseDeletesTheOpenWriterKeyFromAFullStore | de348a10 | Restored as TestReleaseOnAFullStoreRemovesItsEntryOnceThereIsSpace. The removal is now a put, so it waits for space | Weaker |
| TestStopDeletesOnlyTheOpenWriterKeyOfAReleasedHandle | de348a10 | TestStopMarksNoOutputOfAReleasedHandle | Restored |
| TestFlushFailsIfAFullStoreKeepsTheWriterUnclean | de348a10 | The close now waits: TestLastCloseWaitsUntilAFullStoreHasRemovedTheEntry | As strict |
| TestCreateCloseReleaseAndRenameTakeOneStoreRequestEach | de348a10 | TestCreateCloseAndRenameTakeOneStoreRequestEach: same body, 3 requests for 4 | As strict |
| TestStopAfterTheEndOfTheConnectionMarksOnlyAnOutputWithoutAFlush | de348a10 | Same name | Restored |
| TestWriteThatTheReserveRefusesMarksTheFile | de348a10 | Same name, now strict. Also TestWriteThatTheReserveRefusesLeavesADatabaseUnmarked | Restored |
| TestStopPublishesWritesBeforeAMarkWaitsForAPausedNode | de348a10 | TestStopDoesNotWaitForAPausedNode has its assertion | As strict |
| TestMarkerIsNotCreatedAfterOutputIsLostInAFence | de348a10 | TestOutputBehindAMarkerIsUnreadableAfterAFence: the marker is created, but its output is complete or unreadable | Other assertion |
| TestWritableDescriptorReportsALossInAFence | de348a10 | Restored under the same name, with each lock. An output fails each `fsync`, but any other file only the first writable one, as on ext4 (W10) | Weaker |
| TestWritableDescriptorReportsALossInAFenceAfterLaterWrites | de348a10 | TestWritableDescriptorReportsTheLossOfAnOutput has it for an output. For other files: TestFirstSyncReportsAnUnseenLossWhileItsProcessRuns | Weaker |
| TestJournalReportsALossUnderSQLitesLock | de348a10 | Same name. Its expected failure, a second writable `fsync`, is now the permitted behavior (W10) | Restored |
| TestCleanStopMarksNoSQLiteFile | de348a10 | TestCleanStopMarksNoIdleSQLiteFile: files with an open transaction may be marked, and must recover | Weaker |
| TestCleanStopMarksNoCompleteFile | de348a10 | TestCleanStopMarksCompleteFilesThatAreUnfinished asserts the marks, which docs/consistency.md states. The remote rewrite case has no successor | Other assertion |
| TestKnownBugNBDServerAdmitsClientWithoutSecret | 05095248 | TestNBDServerRefusesClientWithoutCertificate | As strict |
| TestKnownBugSwappedPlugsMisdirectAFence | 6db8eb07 | TestSwappedPlugsMisdirectAFence: the fence still misses, but the late write damages no file | Other assertion |
| TestKnownBugOptionNamedLikeAPathSelectsAnotherDevice | 6db8eb07 | TestOptionNamedLikeAPathSelectsAnotherDevice: likewise | Other assertion |
| TestKnownBugPathUnderAnotherHostsNameEscapesAFence | 6db8eb07 | TestPathUnderAnotherHostsNameEscapesAFence: likewise | Other assertion |
| TestKnownBugFencedNodeWritesRightAfterLossOfReservation | 6db8eb07 | TestFencedNodeWritesRightAfterLossOfReservation: likewise | Other assertion |
| TestKnownBugIndistinguishableCloneUndoesFence | 6db8eb07 | TestIndistinguishableCloneUndoesFence: likewise | Other assertion |
| TestKnownBugSecondFenceEndsBeforeThePreemptionOfALostFencerHasDrained | 6db8eb07 | TestSecondFenceEndsBeforeThePreemptionOfALostFencerHasDrained: likewise | Other assertion |
| TestWatchStarvation | 4ea40368 | Same name, for the states of `kernelcall.Progress` | Restored |
| TestZeroingAfterTheReleaseTimeoutKeepsARemoteWrite | 4ea40368 | That timeout is gone: TestReleaseWaitsForAStarvedExtension | Subject removed |
| TestHiddenExtensionDoesNotDelayARemoteWrite | 4ea40368 | TestExtensionByAComputingThreadDoesNotDelayARemoteWrite: strict, on mounts, with a limit of 4 s for a simulated 1 s. Hidden callers are refused | As strict |
| TestFillWaitsForAHolePunchAfterAnyEndOfItsLock | 4ea40368 | TestReleaseWaitsUntilAHolePunchIsApplied and TestFillWaitsForAHolePunchThatOutlastedItsLock lacked the limit on a remote read after a fence: TestHolePunchOfAFencedNodeDelaysOnlyItsOwnFill | Restored |
| TestReleaseWaitsForAStarvedHolePunch | 4ea40368 | TestReleaseWaitsUntilAHolePunchIsApplied, "starved caller" | As strict |
| TestLongAnnouncementExtendsTheRecall | 4ea40368 | Announcements are gone: TestTruncationDelaysNoRecallWhileItWaitsForAnAppender | Subject removed |
| TestAnnouncedTruncationRemovesADelayedAppendRecord | 4ea40368 | TestRestartedTruncationRemovesADelayedAppendRecord: same assertions | As strict |
| TestAnnouncedTruncationRemovesOnlyEarlierAppends | 4ea40368 | TestRestartedTruncationRemovesOnlyEarlierAppends: the same six cases. An extension now follows the buffered append | As strict |
| TestAnnouncedTruncationsBesideConcurrentAppends | 4ea40368 | TestRestartedTruncationsBesideConcurrentAppends: same seeds and assertions | As strict |
| TestFileFenceDetectsEachOtherWriter | df58b97d | The detector is gone, and such a recovery is refused: TestNodeWithoutStampCheckCannotUseAnotherStoreCopy | Subject removed |
| TestRepairOfASupersededStoreStopsAfterOneChunk | df58b97d | TestRepairOfASupersededStoreWritesNoData allows no write | As strict |
| TestKnownBugNodeWithoutStampCheckRejoinsAnotherStoreCopy | df58b97d | TestNodeWithoutStampCheckCannotUseAnotherStoreCopy: the recovery is refused without `--assume-fenced`. A running node of 0.3 is not stopped | Other assertion |
| TestKnownBugFormatMissesAPausedNodeWithoutASlot | df58b97d | TestFormatRefusesAPausedNodeWithoutASlot | As strict |
| TestCallIsKnownAfterABriefLackOfDescriptors | 0e9c8bcf | TestCallIsKnownAfterALackOfDescriptors: a minute for 0.9 s | As strict |
| TestLastingLackOfDescriptorsDelaysOnlyTheFirstRead | 0e9c8bcf | The node no longer guesses after a timeout: TestWaitForDescriptorsEndsWithItsContext | Subject removed |
| TestPreviousABIAppliesOnlyToTheSameProgramCounter | 0e9c8bcf | The cache is gone. Its last assertion is TestCallAtALowAddressIsUnknownWithoutItsABI | Restored |
| TestHiddenRemovalGetsNoRefusalOfAnotherCall | 0e9c8bcf | TestRemovalGetsNoRefusalOfAnotherCall. The third case applied only to hidden callers | As strict |
| TestUnmountSucceedsDuringTheRingProbeOfAnUnclonableMount | 0e9c8bcf | Nodes without root are gone, but the fallback remains untested; see the findings. TestUnmountSucceedsDuringTheRingProbe has the usual case | Weaker |
| TestAppendStaysWholeAfterAFailedReadOfItsFirstCall | 0e9c8bcf | TestAppendStaysWholeAfterAFailedReadOfProc | As strict |
| TestAppendOfA32BitProgramStaysWholeAfterAFailedOpenOfAuxv | 0e9c8bcf | TestAppendStaysWholeAfterAFailedReadOfProc, with a 32-bit call | As strict |
| TestAppendAfterEFAULTIsANewCallAfterAFailedOpenOfTheWriteCount | 0e9c8bcf | TestChangedWriteCountEndsAnAppend | As strict |
| TestMayOverrideAppend | 0e9c8bcf | That guess is gone: TestAppendFlagsOfRingWrites | Subject removed |
| TestIsAtCurrentPosition | 0e9c8bcf | TestRingWriteAtTheCurrentPositionNeedsAKernelThatAdvancesIt checks the refusal on any kernel | Restored |
| TestKilledNodeExitsWhileASubmittedAppendWaitsForAnotherMount | 0e9c8bcf | TestKilledNodeExitsWhileASubmittedWriteWaitsForAnotherMount: strict, as an overwrite, because such an append is refused | As strict |
| TestStalledRingAppendStaysWhole | 0e9c8bcf | Such an append is refused. TestStalledAppendStaysWhole has the same scenario for `write` | Subject removed |
| TestRingAppendReleasesItsLockAfterAFailedProbe | 0e9c8bcf | TestRingAppendReleasesItsLockWithoutAProbe: same body | As strict |
| TestAppendOfUnknownLengthAfterAnUnlinkOfAnotherName | 0e9c8bcf | TestFullRingAppendAfterAnUnlinkOfAnotherName: same content, but the second append may be refused and repeated | As strict |
| TestLargeRingAppendsBesideMmapStayWhole | 0e9c8bcf | TestLargeAsynchronousAppendsAreRefused | Subject removed |
| TestRingAppendFlagsAreRefusedIfTheyWouldMoveData | 0e9c8bcf | TestAppendFlagsOfRingWrites: `RWF_NOAPPEND` now succeeds at its offset | As strict |
| TestCloseOfARegisteredFileBesideAReaderPublishesAnOverwrittenEntry | 0e9c8bcf | TestWriteToARegisteredFileWithAnOverwrittenEntryIsRefused had no publication beside a reader: TestCloseOfARegisteredFileBesideAReaderPublishesItsWrites | Restored |
| TestSynchronousAppendOfUnknownLengthWaitsForASlowReader | 0e9c8bcf | TestSynchronousRingAppendWaitsForASlowReader: same body | As strict |
| TestKnownBugUnprivilegedRestartExposesTheUnderlyingDirectory | 161fa042 | TestUnprivilegedUserCannotStartANode | Subject removed |
| TestHandledSignalDoesNotCutAHiddenAppendWithoutAQuorum | 161fa042 | Hidden callers cannot write: TestCallsFromOutsideTheContainerHaveNoEffect | Subject removed |
| TestOnlyAHiddenOpenBesideARebindingIsAKnownBug | 161fa042 | The tolerance is gone. TestConcurrentCallExcusesNoError requires the violation | Restored |
| TestHiddenRenamesDoNotStallBesideRemoteMoves | 161fa042 | TestRenamesDoNotStallBesideRemoteMoves: strict, for visible callers, and without the tolerance of `ESTALE` | As strict |
| TestSendfileHasTheWritesThatAHiddenRenameHasPublished | 161fa042 | TestSendfileHasTheWritesThatARenameHasPublished. Hidden callers cannot rename | As strict |
| TestInterruptedCloseOfAHiddenCallerOutlastsALongOutage | 161fa042 | Same name. A hidden caller can still close a descriptor that it has received | Restored |
| TestHiddenBystanderWritesAfterALostLockIsClosed | 161fa042 | Hidden callers cannot open, lock or write: TestCallsFromOutsideTheContainerHaveNoEffect | Subject removed |
| TestRestoreMarksAnOutputOfAHiddenCallersChild | 161fa042 | As above | Subject removed |
| TestReadmeNamesEachTestOfAKnownBug | eec1337c | TestKnownIssuesNameEachTestOfAKnownBug | As strict |

## The weaker and other assertions

A model that had written none of these tests extended them, and nobody has checked its changes yet. Each mutation was applied by itself, and failed each test of its row.
*Withdrawn* means that the product no longer has the old property, by the named decision, so no test of it can pass. The successor then fixes today's behavior in the old scenario.

| Test of b0b4955 | Now | Mutation | Result |
|---|---|---|---|
| TestSettingsOfReleasedVersionsAreAccepted | TestSettingsOfReleasedVersionsAreAcceptedOrRetired checks every setting of 0.5.0, not two. It found that the changelog did not name `secret-file` | A renamed flag | [Withdrawn](../decisions/mixed-versions.md) for three settings; stricter for the others |
| TestDeadlockedWritebackEndsWithoutAFence | Its successor has the old case of 100 s again, in which the store must now be saved. After the fence it requires the mark | The drop ends after five probes | Withdrawn (E9). The old test required the loss of the store |
| TestOrphanOfALockHolderChangesNothing, TestOrphanOfALockHolderOfAKilledNodeChangesNothing, TestOrphanedSessionLeaderUnderASubreaperChangesNothing | TestOnlyOrphansWithALostLockChangeNothing has five kinds of orphans under a subreaper, after a fence, a crash and a stop. A killed holder starts no later orphan | No holder is killed | As strict with the descriptor; [withdrawn](../decisions/kill-lock-holders.md) without it, with a control on a local file system |
| TestSQLiteConnectionOutlivesAnotherLostLock | Unchanged | No descendant is killed | Withdrawn for a holder's descendant, by the same decision |
| TestCloseDeletesTheOpenWriterKeyFromAFullStore | Its successor also requires the content, and no mark. It found that another node's read of an unfinished output fails on a full store | The release marks the file | **Still weaker**, and now an expected failure of E40 |
| TestWritableDescriptorReportsALossInAFence, and the same after later writes | TestLaterWritesHideNoLossOfANewFile has the old scenario with `O_RDWR`: the first `fsync`, each read-only one, `rename` and `read` fail | No report; each `fsync` is allowed | [Withdrawn](../decisions/unreported-losses.md) for the second writable `fsync`, with a control on ext4 |
| TestCleanStopMarksNoSQLiteFile | Its successor requires exactly the six files that the open transactions have changed | An unlock finishes nothing | [Withdrawn](../decisions/unfinished-outputs.md) for those six |
| TestUnmountSucceedsDuringTheRingProbeOfAnUnclonableMount | The same test, as an expected failure of E42 | The probe clones the mount anyway | As strict |
| TestCleanStopMarksNoCompleteFile | Its successor has the remote rewrite again, which must leave no mark | A truncation keeps other nodes' entries; no read limit | Stricter as a test; the property is withdrawn for five files |
| TestMarkerIsNotCreatedAfterOutputIsLostInAFence | Unchanged | No read limit | Stricter as a test |
| TestFlockUnlockReportsTheLossOfAnInheritingProcess | Unchanged | Each unlock fails | Stricter as a test |
| The six tests of 6db8eb07 | Unchanged | A revoked incarnation keeps no area. Each then reads a damaged file | Stricter as tests |
| TestKnownBugNodeWithoutStampCheckRejoinsAnotherStoreCopy | Unchanged | The recovery is not refused | Stricter as a test, with `--assume-fenced` as the remaining case |

The tests of the last five rows were expected failures, which never required their property. Their successors require a protection against its effect:
the marker is still created and the fence still misses, but no partial or damaged file is read.

The first draft of TestLaterWritesHideNoLossOfANewFile did not wait for the rejoined node's mark, as the old test had, and failed 8 of 60 runs. Beside that commit the append became a
shared one, whose `fsync` succeeds and leaves the report to the next one through another descriptor. That is the rule for shared logs, although this file is none.

### Later removals

| Test | Commit | Replacement or reason |
|---|---|---|
| TestSendersRetireWhenReadsSlowDown | 31c6ae37 | TestSendersRetireWhenTheirLimitFalls has the same retirement. Latency no longer lowers the limit |
| TestLaneCountFallsWithTheCommitLatency | 31c6ae37 | The rule is gone, and TestLatencyDoesNotLimitTheRequestsInFlight requires its absence |
| TestUnsupportedKernelIsRefused | 2d436a94 | Linux 6.1 is no longer refused |
| TestUnusedReservationDoesNotBlockARival | | Only renamed, to TestUnusedReservationDoesNotBlockACompetingNode |

No other test function of b0b4955 is missing at 2d436a94. Seventeen more were added after b0b4955 and removed again: seven with [the reclaim](../decisions/reclaim-after-a-fence.md),
and ten in commits that add a successor, of which only the names were compared.

c9cbe24 precedes b0b4955. It removed two unit tests with the reservation that they checked, and made TestFirstWritesUseAPreallocationThatFollowsASnapshot an intermittent
expected failure. That bug is open (E14), so the strict form cannot pass. The test now requires its symptom in every run.

## Tests of e4d441f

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
