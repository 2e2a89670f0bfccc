# What checks the other promises

The outside checker judges 67 of [the first 120 promises](promises.md) from what its clients saw. These are the other 53, each with what covers it instead. Rules and faults are those of `weft faults`;
the rest is in the suite, whose one short run of `weft faults` has none of the options or faults that are named here. A promise that an [open bug](../README.md#known-issues) breaks is covered only apart from that bug.

| | Covered by | Not covered |
|---|---|---|
| P10 | `TrainingPromisesTest.aModelHalfAsLargeAgainAsANodesMemory`; the rule `ONE_VERSION_TO_A_READ` | The test's model is only 1.5 times a node's memory, and is read after it has trained. The six billion parameters were [run once](runs-on-real-machines.md), before the fixes |
| P11 | `CuttersTest`, `UnusualProgramsTest.aHundredThousandOperatorsInFramesThatNeverRepeat` | The matrices are 3 by 3, so that the cuts carry little is shown only by counts in `CuttersTest` |
| P12 | `PlannerTest.theFullJobMovesLittleAndEvenly` | The plan's bytes are counted, and not a network's |
| P30 | The scripts `tables/assignments.sql` and `answers/casts.sql` | |
| P31 | The script `tables/types.sql`; `RoundTripTest`, through unloaded files | |
| P39 | The scripts `tables/assignments.sql` and, for the fields of rows, `answers/views.sql` | |
| P50 | `FeedFaultsTest.aModelTooLargeToCacheIsScoredByItsHoldersWithTheSameBitsEvenWhenOneIsDead` | |
| P52 | `ExchangeTest`, against ONNX Runtime | No file near 2 GB |
| P53 | `SameBitsTest` pins the kernels' bits; `MatrixFunctionsTest` checks small values, and the script `matrices.sql` compares a query's bits with training's | Only x86 processors |
| P59 | `JobEndingTest`, on a simulated clock; `ModelStatementsTest.aTimedRunEndsByItself`, `StuckWorkTest.anIntervalEndsAJobWhoseScanNeverEndsAndCancelsTheScan` | On real processes the tests see that the job ends, and not when |
| P61 | `JobStateMachineTest.afterAnyFaultsEachMultipleAndTheEndAreCommittedOnce` | The nodes are simulated |
| P62 | The scripts `models/refusals.sql` and `models/own-programs.sql` | |
| P63 | `SamplingTest.aRunSeesOneSnapshotAndTheNextRunSeesAppends`, `SamplingTest.aRunKeepsTheRowsThatAreDeletedOrUpdatedAfterItsStart`; the rule `SAME_BITS`, while rows are appended to the source | Under faults, only appends |
| P65 | The script `feed/repeatable-sources.sql`, `EqualValuesTest` | |
| P66 | The script `feed/encoding.sql`, `SourceSettingsTest` | |
| P67 | `HoldoutTest`, the script `feed/repeated-rows.sql` | |
| P68 | The rule `STOPS_ALIKE`; `UnattendedTest.earlyStoppingStopsAtTheSameBitsWhenTheLeaderIsKilled` | |
| P69 | The rule `FIRES_ONCE`; `UnattendedTest.aScheduleFiresOnceThoughItsLeaderSleepsThroughIt`, `CronTimetableTest`, `StuckWorkTest` | The rule misses a skip between two of its looks |
| P70 | `PyTorchTest`, `GradientTest` | PyTorch's values are recorded ones, for twenty steps of a small network |
| P71 | `ExamplesTest`, `MistakesTest`, `ModelStatementsTest.thePrintedDefinitionAndTheLogicalPlanTrainToTheSameBits` | |
| P73 | `LostDisksTest`, `TrainingPromisesTest.aVersionThatIsLostForGoodIsAnErrorThatNamesIt` | |
| P74 | The rule `STALLS_EXPLAINED`; `TrainingPromisesTest.aMinorityCommitsNothingAndSaysWhy` | |
| P75 | `SmallNodesTest`, `ShortOfMemoryTest`, `ModelStatementsTest.onlyTrainRefusesAModelForItsSize` | |
| P76 | `LaggardTest`, `TroubledNodesTest`, `JobStateMachineTest.aNodeWithABadDiskIsLeftOutForAsLongAsThatLasts` | |
| P80 | The rule `PUBLISHED_HOLDS`, with `--releases`; `WeekOfNightsTest`, `TrainingSimulationTest`. `JobFinisherTest` has only results that were lost or could not be judged | |
| P85 | `ThirdCopyPolicyTest`, `LostDisksTest.taggedVersionsAndTheEndsOfJobsGetTheThirdCopyToo` | |
| P89 | The fault `mislaid-disk`; `StoreSimulationTest`, `StoreNodeTest`, `RunningClusterTest.refusesACloneOfARunningNodeButNotItsMove` | Several disks are mislaid at once only within one process |
| P91 | The faults `full-disk` and `failing-disk`; `GatewayDiskTest`, `TroubledNodesTest` | |
| P92 | The fault `drain`; `DurabilityTest.aNewNodeTakesOverFromOneThatDrains`, `StoreSimulationTest` | |
| P96 | The faults `recover` and `recover-behind`; `RecoveryTest`, `CatalogRecoveryTest` | |
| P97 | `StartingTest`, `RunningClusterTest`, `IdentityTest` | |
| P98 | The fault `clock-jump`; `TrainingSimulationTest`, whose clocks jump by up to a minute; `GatewayClocksTest`, `WrongClockTest` | The last is skipped without libfaketime |
| P100 | `JudgeTest` | It counts ticks, up to the 4.5 s. Neither the 1 s nor the 4.5 s is timed on real processes |
| P101 | `TroubledNodesTest`, `OperatorTest`, `UnattendedTest.aGatewayWithoutAMajorityIsAliveButNotReady` | Only a few of the metrics are compared with the truth |
| P102 | `LoadTest`, `UploadsFuzzTest` | No node fails during these loads; `weft faults --chores` does that, with small CSV files |
| P103 | `UnloadTest`, `RoundTripTest` | |
| P104 | `BackupTest`, `ArchiveWriterTest`, `SilentGatewayTest.aBackupFails`, and `weft faults --backups` | The moments of two tables are compared only without faults |
| P105 | `BackupTest`, `RestoreRulesTest`, `RightsTest.aRestoreLeavesEveryoneTheRightsThatTheyHad` | In the suite, a restore breaks off only in `RestoreRulesTest`, which has no cluster; `weft faults --break-restores` kills nodes |
| P106 | `AttachedCatalogsTest`, `OtherPeoplesFilesTest`; for `read_only` and `DROP CATALOG`, `GuardedClusterTest.anAttachedCatalogIsOpenedByGrants` | No Hive metastore, and no Glue |
| P107 | `SilentGatewayTest` | That the gateway frees what was held was [seen by hand](silent-gateways.md#what-was-seen) |
| P108 | The script `generators.sql` | It pins some rows and counts, on one cluster |
| P109 | `GuardedClusterTest`, `NodeOptionsTest`, `EncryptedLinkTest` | An older version of TLS is offered only on the links for calls and blocks |
| P110 | The rule `GRANTS_HOLD`, with `--guarded`; `GuardedClusterTest`, `RightsTest` | |
| P111 | `GuardedClusterTest.notEvenAnAdministratorReachesANodesFiles`, `OtherPeoplesFilesTest.noLinkLeadsOutOfACatalog`, `RightsTest` | |
| P112 | `HiddenRowsTest`, `GuardedClusterTest` | Timing is not hidden |
| P113 | `GuardedClusterTest.passwordsAreNowhereInTheClear`, `RightsTest.noPasswordOrKeyIsRecordedHoweverItsStatementIsWritten`, `AttachedCatalogsTest.credentialsAreNowhereToBeSeen`; for a backup, `RightsTest.aRestoreLeavesEveryoneTheRightsThatTheyHad` | A backup is searched for a password, but not for a catalog's key |
| P114 | `TrustingClusterTest`, `AuditLimitsTest`, `TroubledNodesTest.theAuditLogOutlivesItsGatewaysProcessAndDisk` | |
| P115 | `TrustingClusterTest.aRequestForAForeignNameIsRefused` | It sends foreign `Host` headers, and uses no browser |
| P116 | `SharingTest`, `FairQueueTest` | |
| P117 | `SharingTest.anEndlessQueryGetsOnlyItsQuotaWhileTheNodesTrain` | `HostileClientsTest` sees only that other kinds of endless work get paused, and not for how long |
| P118 | `HostileClientsTest.aKilledQueryStopsUsingProcessors` | It allows 30 s, and not 2. It kills the statement, and does not cancel it |
| P119 | The fault `hostile-clients`; `ExtremeArgumentsTest`, `FullHeapTest`, `HungryQueriesTest` | |
| P120 | `ClientsTest`: the command line, JDBC and npm | Not Python's client |

## The later promises on tables, storage and sharing

The outside checker was written before these.

| | Covered by | Not covered |
|---|---|---|
| P121 | The rules `MERGES_UNNOTICED`, `WRITES_KEPT` and `DELETES_KEPT`, with `--trickle`; `SAME_BITS` | The table has buckets but no partitions, and its files are tiny |
| P122 | The report of `--trickle` counts the files; `MergePolicyTest` | The record has the number of writes, but no rule judges it |
| P123 | The rule `HISTORY_HOLDS`, with `--history`; `HistoryKeeperTest` | Under faults nothing expires, and room is never short |
| P124 | The rules `HISTORY_HOLDS` and `WRITES_KEPT`, with `--history` | The rules see its rows, and not its versions or grants |
| P125 | The rules `LOOKUPS_FRESH`, `WRITES_KEPT` and `NEVER_BACKWARDS`; `GRANTS_HOLD`, with `--guarded` | Each statement has a connection of its own, so `FamiliarRequests` answers none. No view is read |
| P127 | `--added-nodes`, with the rules `SOURCE_UNCHANGED`, `NOTHING_LOST` and `RECOVERS`; `GroupBalancerTest` | The run demands only that each node gets some. Moves are brief, and no fault is aimed at one |
| P128 | `--backups --break-restores`; `BackupTest` | Under faults the target is a folder, and never S3 |
| P129 | The rule `WRITES_KEPT`, with `--backups --restore-tables` | No model is restored alone under faults |
| P131 | The faults `sick-reads`, `sick-syncs`, `sick-pauses` and `sick-link` | No rule judges whether or when a node is found sick |
| P132 | The fault `announced-restart` | The rules see the bits, and not whether an iteration was computed twice |
| P136 | `LoadTest` |  |
| P137 | `MountedDiskTest`, `MountGuardTest` |  |
| P138 | The fault `old-disk`; `WitnessSimulationTest`, `ResumedGatewayTest` | Neither checker has an only gateway, or resumes one |
| P140 | `OwnTablesTest`, `OtherPeoplesFilesTest` | Neither checker attaches a catalog |

No rule of either checker judges P126, P130, P133, P134, P135, P139, and the suite's tests of them were not reviewed for this page.
