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

## The promises of both lists that the outside checker has no rule for

An independent test of 70d82ad7 added rules to its own copy of that checker, many of which judge only a part of their promise. For the rest it read our tests, but only the beginnings of long ones.

| Promise | Checked by |
|---|---|
| P10 | TrainingPromisesTest.aModelHalfAsLargeAgainAsANodesMemory (not at 6 billion on 400 nodes) |
| P11 | CuttersTest.aHundredThousandOperatorsWithNoRepeatingFrameAreCutAndGiveTheRightAnswer, CuttersTest.onlyStateCrossesTheCutsOfTheLargeNetwork |
| P12 | PlannerTest.theFullJobMovesLittleAndEvenly (the planner's estimate, not measured traffic) |
| P31 | rule P31; 13 types |
| P39 | rule P39 |
| P50 | FeedFaultsTest.aModelTooLargeToCacheIsScoredByItsHoldersWithTheSameBitsEvenWhenOneIsDead |
| P52 | rule P52; the import. ONNX: ExchangeTest.onnxRuntimeClassifiesAsPredictDoes |
| P53 | rule P53; in part: equal bits on any nodes of one machine, not against training |
| P59 | rule ENDS_ON_TIME; allows 40 s of overrun, and more beside faults |
| P61 | rule TWINS_ALIKE; from an earlier check |
| P62 | rule TWINS_ALIKE; from an earlier check |
| P65 | rule P65; in part: random() and LIMIT |
| P66 | rule TWINS_ALIKE; from an earlier check; repeatability only |
| P67 | rule STOPS_ALIKE; in part: equal held-out losses |
| P68 | rule STOPS_ALIKE |
| P70 | PyTorchTest.twentyStepsGiveTheSameLossesAndParameters |
| P71 | ModelStatementsTest.thePrintedDefinitionAndTheLogicalPlanTrainToTheSameBits (not the refusal for block shape) |
| P73 | rule P73; the recomputation, not the failure |
| P74 | rule STALLS_EXPLAINED; that there is a reason, not that it is true |
| P75 | ShortOfMemoryTest.anyWindowAndAnyRecomputingOnAnyLayoutGiveTheReferenceBits; the refusal: SearchEndingTest.aModelIsTooLargeOnlyIfAllNodesAreUp |
| P76 | RebalancingTest.aLaggardThatHasRecoveredIsTakenBack, TroubledNodesTest.theLeadAndTheJobLeaveAGatewayWhoseDiskCannotBeWritten |
| P85 | rule SUNDRIES_HOLD; in part: a claimed third copy is listed; no run lasted the 30 minutes |
| P91 | all rules under full_disk (mended: it had left 4.9 GB free), failing_syncs and frozen_disk; the lead: TroubledNodesTest.theLeadAndTheJobLeaveAGatewayWhoseDiskCannotBeWritten |
| P96 | all rules under forced_recovery |
| P97 | StartingTest.aDirectoryOfAnotherFormatIsRefusedAndLeftAlone, RunningClusterTest.refusesTheDiskOfAnotherCluster |
| P98 | rules PAST_STANDS, MOMENTS_TRUE, ENDS_ON_TIME and all others under the six clock faults; finds 2 and 3 |
| P99 | none: timing.py reports the targets but judges nothing, as the machine's load was 100 to 200 |
| P100 | rule DOWN_IS_SEEN; with 10 s, not 1 and 4.5 |
| P101 | rules PAGES_TRUTHFUL, STATUS_TRUTHFUL; in part |
| P105 | BackupTest.aFreshClusterGoesOnFromABackup |
| P107 | SilentGatewayTest.anExportStartsAgainWithTheNextGateway (not the freeing after three minutes) |
| P108 | rule P108; within one run |
| P109 | rule PASSWORDS_ASKED; in part: clients only |
| P111 | rule P111; in part: a node's folder cannot be attached. Its SET SESSION AUTHORIZATION is refused for the client's sake, which shows little |
| P112 | rule P112; views only |
| P113 | rule P113; in part: passwords in the audit log and the list of queries |
| P115 | rule SUNDRIES_HOLD; a foreign Host |
| P116 | SharingTest.scansWaitFairlyWhileLookupsAndTrainingGoAhead |
| P117 | SharingTest.anEndlessQueryGetsOnlyItsQuotaWhileTheNodesTrain |
| P118 | HostileClientsTest.aKilledQueryStopsUsingProcessors |
| P119 | rule P119; nesting only. Memory: HungryQueriesTest.aCastThatRunsOutOfMemoryIsNotTakenForOneThatIsInvalid |
| P120 | ClientsTest.theTrinoCli, ClientsTest.jdbcWithExecuteUpdate |
| P124 | rule P124; in part: at most five writes |
| P130 | rule VAULTS_WHOLE; from an earlier check, the double MERGE only |
| P132 | rule SUNDRIES_HOLD; no commit 15 s after the client left. The time-out: SilentClientsTest.aStatementIsDroppedForItsClientsSilenceButNotForItsGatewaysOwn |
| P134 | MillionFilesTest.optimizeMergesMoreFilesThanTheHeapCouldList (not the refusal) |
| P135 | rule COPIES_APART; weak, since each node has its own machine. Racks: StoreNodeTest.copiesSpreadOverTheRacksAgainWhenARackReturns |
| P136 | SickNodesTest.aReadTurnsToAnotherCopyWhenOneIsLateEvenItsOwn (no times are asserted) |
| P137 | GroupUpkeepTest.manyNodesShareTheRepairOfALostDiskAndItsGroupsAreFoldedBack, GroupUpkeepTest.lastCopiesAreFetchedFirstAndAtOnceAndOthersAtThePace |
| P138 | GroupUpkeepTest.aDoubledClusterEvensOutAndReadersAreSentToTheNewNodes |
| P140 | KeptFilesTest.aDroppedTableIsKeptForADayAcrossRestartsAndThenLeavesNothing, KeptFilesTest.aLeaversCheckpointIsTakenBackWhenItsNodeStartsAgain |
| P141 | KeptFilesTest.keptFilesCountAsFreeAndTheOldestGiveWayToAWrite |
| P142 | MountedDiskTest.keptFilesGiveWayAndTheNodeStartsOnlyWhileADiskIsMounted, StartingTest.copiesWithoutAnIdentityAreRefusedAndLeftAlone |
| P145 | BoundedSpillsTest.aSpillThatGrowsWithoutEndFailsWhileOthersStillHaveRoom |
| P146 | SicknessTest.aSlowNodeIsSickWithinTenSecondsAndTakenBackOnceItIsWell |
| P147 | SickNodesTest.noVerdictCostsAFileACopy |
| P153 | ResumedGatewayTest.aFollowerThatIsResumedUndoesNoCommit |
| P155 | AbsentGatewayTest.aGatewayAndMostWitnessesThatAreLostAtOnceStopTheCatalogUntil |
| P156 | CatalogRecoveryTest.gatewaysThatAreAllOnOldDisksAnswerNothingWhileAWorkerKnowsBetter |
| P157 | rule RECOVERS under full_disk, failing_syncs and frozen_disk; it allows 180 s |
| P158 | rule RECOVERS under a damaged catalog, in an earlier check; several gateways only |
| P159 | OldDiskRecoveryTest.theFileThatTheRecoveredCatalogNamesIsStillThereOrTheOperatorIsAsked |
| P160 | InterruptedCatchUpTest.theFileThatTheRecoveredCatalogNamesIsStillThere, RecoveryTest.theFilesThatTheSurvivorNamesAreStillThere |
| P163 | rule P163; current_user only. The rest: ShortcutsTest.whatCanDifferIsNotShared, ShortcutsTest.aCrowdIsAnsweredByFewQueriesAndEachIsAudited |
| P165 | rule P165; WITH only |
| P166 | HostileClientsTest.whatCannotBeServedSoonIsRefusedWithAdviceAndTheRestIsAnswered, FairQueueTest.aFullLineTurnsAwayWhoeverHasMostTickets |
| P167 | TokenBucketQuotaTest.gatewaysThatKeepTheirPaceTakeFifteenPercentInAll |
| P168 | SharingTest.aJoinTooLargeForMemorySpillsEvenOnOneCore, HungryQueriesTest.aCastThatRunsOutOfMemoryIsNotTakenForOneThatIsInvalid; my rule P168 does not show that anything spilled |
| P169 | WorkerLossTest.aGatewayThatDiesLeavesNoTasksAndRefusesNobodyWhenItIsBack (no times are asserted) |
| P170 | rule P170; sums only |
| P171 | rule P171; in part: a permutation, not that it is uniform |
| P174 | OneDnnTest.theProofNoticesSaturation, OneDnnTest.aLibraryThatIsMissingOrCutShortLeavesTheWorkToJava |
| P175 | ScriptsTest.printsWhatTheScriptSays with models/recipe.sql, RecipeTest.theAveragePredictsAndLeavesTrainingAlone |
| P176 | rule P176 |
| P177 | rule P177; in part: unseen values |
| P178 | rule P178 |
| P179 | rule P179; in part: scoring |
| P181 | rules STALLS_EXPLAINED, QUESTS_SOUND (find 4); a lost file: StuckWorkTest.aLostFileOfTheSourceFailsAJobAndSkipsAScheduledRun |
| P182 | rule COUNTS_RIGHT; the three counts |
| P183 | rules P183, QUESTS_SOUND |
| P184 | rule P184; in part: a corrupt night, and unknown labels |
| P185 | rule P185 |
| P186 | rule P186; in part: the clone of a withheld version |
| P187 | rule P187; weak: only that held-out losses repeat under faults |
| P190 | rules P190, QUESTS_SOUND |
| P195 | rule P195; not the warning |
| P196 | rule P196; in part: the refusal |
| P198 | ScriptsTest.printsWhatTheScriptSays with feed/encoding.sql |
| P199 | rule P199; the sum only |
| P200 | rule P200; the flags only |
| P201 | rule P201; calibration_error, and one threshold's precision |
| P202 | ExchangeTest.onnxRuntimeClassifiesAsPredictDoes, ExchangeTest.aWideNetworkRoundsInOnnxRuntimeAsItDoesInPredict |
| P203 | rule P203; in part: it becomes version 0 |
| P205 | rule TIMES_FIRE_ONCE; no double run. Skips: StuckWorkTest.aLostFileOfTheSourceFailsAJobAndSkipsAScheduledRun, StuckWorkTest.aScheduleThatCountsForEverSaysSoHoldsUpNoOtherAndEndsWhenItIsDropped |
| P206 | CronTimetableTest.anHourThatComesTwiceFiresOnce, CronTimetableTest.aTimeThatNeverComesFiresWhenTheClocksJumpOverIt |
| P207 | rule P207; in part: codes |
| P208 | rule P208; in part: the header |
| P209 | OrdinaryParquetTest.emptyFilesCodecsAndUnsignedNumbersAreRead, OrdinaryParquetTest.sparksOldCalendarIsConvertedOrRefused |
| P210 | rules P210, SUNDRIES_HOLD; the file of bad rows is not read |
| P212 | rule P212; the bits; no outage of the lake |
| P214 | rules STRANGERS_SPARED, P214; in part |
| P215 | OtherPeoplesFilesTest.aTableWhoseFolderHoldsAForeignVersionIsOnlyRead |
| P216 | rule P216; in part: a folder of Iceberg |
| P217 | StoreAnswersTest.aServerThatOverwritesWhatItShouldKeepIsNotWrittenTo, OtherPeoplesFilesTest.aChangeThatItsServiceDoesNotAnswerIsInDoubt |
| P219 | rule P219; in part: the failed CREATE |
| P220 | ClientsTest.theTrinoCli, ClientsTest.jdbcWithExecuteUpdate; I found no test of Python's client |
| P221 | rules P221, SUNDRIES_HOLD, BACKUPS_KEPT; in part |
| P222 | DocumentsTest.theSqlRuns, DemoTest.trainsAModelThatBeatsGuessingSurvivesACrashAndLeavesNothingBehind |
| P223 | GuardedClusterTest.theConsoleAndModelFilesShowAUserOnlyWhatSqlWould for rights; ConsoleTest.showsJobsWithoutAMajorityAndDimsTheRest; ConsoleTest.followsAJobAndRunsSql fails on any request that the page's content policy blocks |
| P224 | partly: ScriptsTest still replays every statement of 377fade0's scripts, with the same output but for the words of one error. UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit replays only its own old script |
| P225 | UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit, UpgradeTest.anOldBackupRestores |
| P226 | UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit (the job; it interrupts no upgrade) |
| P227 | UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit, in noRowChangesSides |
| P229 | rule BACKUPS_KEPT; in part: --keep, and check on sound backups |
| P231 | rule BACKUPS_NEED_ALL; not the exceptions |
| P233 | rule P233; in part: --lost-files |
| P234 | rule P234 |
| P235 | rule P235; in part: inputs |
| P236 | rule P236; in part: a revoked right |
| P237 | rule P237; not the user's name |
| P238 | rule PASSWORDS_ASKED; in part: a wrong password never gets in, also at a gateway that is cut off |
| P240 | rule PAGES_TRUTHFUL; the pages, not the folder |
| P241 | rules P241, P119; two limits only |
| P242 | none that I found: MillionFilesTest.commitsAnswersALookupAndSurvivesARestart measures neither figure |
| P243 | FullCatalogTest.withTheCheckpointsThatAJobWouldKeep (the commits, not the drops) |
| P244 | rule MEMORY_BOUNDED; not the log |
| P245 | none: a statement about a list of bugs, whose tests show the bugs and not the workarounds |
| P246 | none: it needs 400 machines. RecordedRunsTest.theTablesAndThePictureAreThoseOfTheRecordedRuns only ties the pages to the recorded runs |
