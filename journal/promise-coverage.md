# What checks the other promises

The outside checker judges 67 of [the 120 promises](promises.md) from what its clients saw. These are the other 53, each with what covers it instead. Rules and faults are those of `weft faults`;
the rest is in the suite. A promise that an [open bug](../README.md#known-issues) breaks is covered only apart from that bug.

| | Covered by | Not covered |
|---|---|---|
| P10 | `TrainingPromisesTest.aModelHalfAsLargeAgainAsANodesMemory`; the rule `ONE_VERSION_TO_A_READ` | The six billion parameters were [run once](../docs/real-machines.md), before the fixes |
| P11 | `CuttersTest`, `UnusualProgramsTest.aHundredThousandOperatorsInFramesThatNeverRepeat` | |
| P12 | `PlannerTest.theFullJobMovesLittleAndEvenly` | The plan's bytes are counted, and not a network's |
| P30 | The scripts `tables/assignments.sql` and `answers/casts.sql` | |
| P31 | The script `tables/types.sql`, `RoundTripTest` | |
| P39 | The script `answers/views.sql` | |
| P50 | `FeedFaultsTest.aModelTooLargeToCacheIsScoredByItsHoldersWithTheSameBitsEvenWhenOneIsDead` | |
| P52 | `ExchangeTest`, against ONNX Runtime | No file near 2 GB |
| P53 | `SameBitsTest`, the script `matrices.sql` | Only x86 processors |
| P59 | `JobEndingTest`, `ModelStatementsTest.aTimedRunEndsByItself`, `StuckWorkTest.anIntervalEndsAJobWhoseScanNeverEndsAndCancelsTheScan` | |
| P61 | `JobStateMachineTest.afterAnyFaultsEachMultipleAndTheEndAreCommittedOnce` | |
| P62 | The scripts `models/refusals.sql` and `models/own-programs.sql` | |
| P63 | `SamplingTest.aRunSeesOneSnapshotAndTheNextRunSeesAppends`, and the long night | |
| P65 | The script `feed/repeatable-sources.sql`, `EqualValuesTest` | |
| P66 | The script `feed/encoding.sql`, `SourceSettingsTest` | |
| P67 | `HoldoutTest`, the script `feed/repeated-rows.sql` | |
| P68 | The rule `STOPS_ALIKE`; `UnattendedTest.earlyStoppingStopsAtTheSameBitsWhenTheLeaderIsKilled` | |
| P69 | The rule `FIRES_ONCE`; `CronTimetableTest`, `StuckWorkTest` | |
| P70 | `PyTorchTest`, `GradientTest` | |
| P71 | `ExamplesTest`, `MistakesTest`, `ModelStatementsTest.thePrintedDefinitionAndTheLogicalPlanTrainToTheSameBits` | |
| P73 | `LostDisksTest`, `TrainingPromisesTest.aVersionThatIsLostForGoodIsAnErrorThatNamesIt` | |
| P74 | The rule `STALLS_EXPLAINED`; `TrainingPromisesTest.aMinorityCommitsNothingAndSaysWhy` | |
| P75 | `SmallNodesTest`, `ShortOfMemoryTest`, `ModelStatementsTest.onlyTrainRefusesAModelForItsSize` | |
| P76 | `LaggardTest`, `TroubledNodesTest`, `JobStateMachineTest.aNodeWithABadDiskIsLeftOutForAsLongAsThatLasts` | |
| P80 | The rule `PUBLISHED_HOLDS`; `WeekOfNightsTest`, `JobFinisherTest` | |
| P85 | `ThirdCopyPolicyTest`, `LostDisksTest.taggedVersionsAndTheEndsOfJobsGetTheThirdCopyToo` | |
| P89 | `StoreSimulationTest`, `StoreNodeTest`, `LostDisksTest.aPartOfTheHistoryThatWasMislaidIsBackWithItsCopies` | `weft faults` mislays no disk |
| P91 | The faults `full-disk` and `failing-disk`; `GatewayDiskTest`, `TroubledNodesTest` | |
| P92 | The fault `drain`; `DurabilityTest.aNewNodeTakesOverFromOneThatDrains`, `StoreSimulationTest` | |
| P96 | The faults `recover` and `recover-behind`; `RecoveryTest`, `CatalogRecoveryTest` | |
| P97 | `StartingTest`, `RunningClusterTest`, `IdentityTest` | |
| P98 | The fault `clock-jump` | It is not in the suite |
| P100 | `FailureDetectorTest` | On a simulated clock |
| P101 | `TroubledNodesTest`, `OperatorTest`, `UnattendedTest.aGatewayWithoutAMajorityIsAliveButNotReady` | |
| P102 | `LoadTest`, `UploadsFuzzTest` | |
| P103 | `UnloadTest`, `RoundTripTest` | |
| P104 | `BackupTest`, `BackupFolderTest`, and the backups that `weft faults` takes | |
| P105 | `BackupTest`, `RestoreRulesTest`, `RightsTest.aRestoreLeavesEveryoneTheRightsThatTheyHad` | |
| P106 | `AttachedCatalogsTest`, `OtherPeoplesFilesTest` | No Hive metastore, and no Glue |
| P107 | `SilentGatewayTest` | That the gateway frees what was held was [seen by hand](silent-gateways.md#what-was-seen) |
| P108 | The script `generators.sql` | |
| P109 | `GuardedClusterTest`, `NodeOptionsTest`, `EncryptedLinkTest` | |
| P110 | The rule `GRANTS_HOLD`, with `--guarded`; `GuardedClusterTest`, `RightsTest` | |
| P111 | `GuardedClusterTest.notEvenAnAdministratorReachesANodesFiles`, `OtherPeoplesFilesTest.noLinkLeadsOutOfACatalog`, `RightsTest` | |
| P112 | `HiddenRowsTest`, `GuardedClusterTest` | Timing is not hidden |
| P113 | `GuardedClusterTest.passwordsAreNowhereInTheClear`, `RightsTest.noPasswordOrKeyIsRecordedHoweverItsStatementIsWritten` | |
| P114 | `TrustingClusterTest`, `AuditLimitsTest`, `TroubledNodesTest.theAuditLogOutlivesItsGatewaysProcessAndDisk` | |
| P115 | `TrustingClusterTest` | |
| P116 | `SharingTest`, `FairQueueTest` | |
| P117 | `SharingTest.anEndlessQueryGetsOnlyItsQuotaWhileTheNodesTrain`, `HostileClientsTest` | |
| P118 | `HostileClientsTest.aKilledQueryStopsUsingProcessors` | |
| P119 | The fault `hostile-clients`; `ExtremeArgumentsTest`, `FullHeapTest`, `HungryQueriesTest` | |
| P120 | `ClientsTest`: the command line, JDBC and npm | Not Python's client |
