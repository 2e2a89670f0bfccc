# The known issues of 377fade0

The outside check of 377fade0 numbered the weaknesses that our own documents admitted. Each is to end as fixed, as a limit that the manual states, or as something that does not show.
A number that is not here has not been looked at.

| Number | Outcome | Evidence, and what is left |
|---|---|---|
| N1 | open | Read again; the argument stands (journal/losses-without-a-fix.md, the third reading) |
| N2 | open | The catalog now holds each node's mount too, which covers new containers (`MountGuardTest`, `MountedDiskTest.theCatalogKeepsANodeFromJoiningWithoutItsDisk`). Other disks that are mounted in turn and swapped back together remain |
| N3 | limit | Argued there. Two cases have fixes that keep the three premises but break other promises or Q6's control; not built, argument unchecked |
| N4 | open | Fixed where most workers saved the change (CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForAWorkerThatComesLate). The rest: theOnlyGatewayOnAnOldDiskWaitsForTheOneWorkerThatKnowsBetter |
| N5 | fixed | LoneGatewayTest.aLogThatIsCutBetweenTwoEntriesAndHasLostItsMarkStopsIt |
| N7 | limit | Argued in journal/losses-without-a-fix.md, unchecked |
| N8 | limit | By reading only: every holder's copy goes bad after its check, and the leaver's is gone too, which is the loss of all copies at once |
| N10 | limit | A timed search now repeats a lost leader while it has time (SearchEndingTest.aTimedSearchThatHasTimeLeftComputesItsLostLeaderAgain). Once its time is up it fails and names the loss. The row's other cases are unchanged |
| N13 | fixed | `ServedTablesTest.aDropSparesATableThatIsRenamedBeforeItAndAgainDuringItsSearch`. Limit: a rename into a schema closed to Weft's keys cannot be seen |
| N14 | fixed | `SharedMountsTest`, `FolderTableTest.aCreationThatOtherNodesDoNotSeeIsNeverFinished` |
| N16 | limit | It stays as documented. A silent node no longer counts as short (`HistoryKeeperTest`), the log names what went, and `weft status` counts it |
| N18 | fixed | `FileRefRewriterTest.aNameOrACommentStaysEvenIfItIsNothingButAFilesName` |
| N19 | limit | By reading: Trino's listings give no ETag, and a file system has none. docs/guarantees.md states it |
| N20 | fixed | `DamagedTablesTest.aFileOfParquetThatIsReplacedDuringAStatementFailsIt`. Not noticed: a new time within a second of the old, or a scan that LIMIT ends early |
| N21 | fixed | A new table always gets the note: `LoadTest.theFirstLineIsTheHeaderAndIsShownUnlessTheUserConfirmsIt` |
| N22 | limit | `1.250` alone between commas is byte for byte what an unload of a decimal writes; unchanged |
| N23 | limit | Traced on nine tables: the large errors came where a value lies beyond the bounds and the label follows it. See journal/unseen-and-wild-values.md. Not changed |
| N24 | fixed | With an id: VerdictsTest.aCategoryThatOnlyHeldOutIdsHaveIsScoredAsAnUnknownOne. Without one, for the label, and for categories of over 8,192 values, all rows are still fitted |
| N25 | fixed | VerdictsTest.aTransformThatNewTypesAlterNeedsARefit |
| N27 | limit | By reading. Clones and imports of withheld versions are now kept out (`VerdictsTest`). Three margins, no judging without a holdout, and an unjudged checkpoint stay as documented |
| N28 | fixed | The script `feed/tied-rows.sql` |
| N29 | fixed | The committed write: `TrustingClusterTest.aWriteThatIsCancelledAfterItsCommitIsNotRecordedAsFailed`. The row's other parts are documented limits |
| N31 | fixed | `date_diff`, in the script `answers/functions.sql` |
| N32 | fixed | ModelContentsTest (read_twice, old_twice), ContentAgeTest; V3 and V10 hold. Of format-3 runs that are no longer kept, any view read with a table still counts as around it |
| N34 | does not show | By hand, 3 gateways: with two killed, the one that had seen the change gave the old password 424, and answered system.jobs to the new one. Restarted alone, it serves nobody. A gateway that missed the change is the documented limit, and was not tried. No test added |
| N38 | open | A step with the gateway's role. Three causes fixed (RebalancingTest, ConnectionPoolTest, ScratchTest); no night has passed. Expected failure: MemoryPoolTest.aPoolThatHoldsLittleAgainGivesItsPagesBack |
| N40 | fixed | Two statements showed: V11, and numeric_histogram(5000000, ...); both in WideValuesTest. normalize and approx_most_frequent ended no node. The kind is not closed in general |
| N41 | open | It showed on a node of 32 threads and 512 MB of heap. `FullHeapExitTest.soItHasOnANodeOfManyThreads` |
| N42 | open | Not run. By reading, `Fragments` and `WrittenFiles` bound a write's list of files |
| N43 | fixed | IdleMemoryTest.theSampleDatasTextKeepsToWhatTheNodeHasOutsideItsHeap, ReplayedTextPoolTest |
| N44 | open | G1, a small young space and shrinking gained 783, 661 and 715 MB, against 875 now and a limit of 300. IdleMemoryTest.theSameStatementAgainAndAgainTakesAtMostThriceWhatItHolds |
| N45 | fixed | RejoinRuleTest.anEmptyPanelThatWasNeverCommittedKeepsNoRestartFromTheWitness. If the worker has restarted too, the stop is needed |
| N46 | fixed | CatalogRecoveryTest.gatewaysThatHaveMovedAreRecoveredFromTheOneDiskThatIsLeft |
| N47 | open | Not of Q10's kind: Ratis syncs each vote itself. No fix tried |
| N48 | open | No fix tried; its bug file notes a design that may work |
| N49 | open | Read, and no fix was tried |
| N51 | fixed | The error names the remedies (StoreNodeTest.aWriteThatOnlyStandInsCouldTakeSaysWhatToDo); the refusal prevents a loss |
| N52 | limit | Documented in commands.md; not tried, no test |
| N53 | limit | Not run. A request that has left cannot be recalled from a service. docs/tables.md states it |
| N54 | fixed | Only word_stem showed: HostileClientsTest.aKilledQueryStopsUsingProcessors. The row's other parts were not changed |
| N55 | limit | Takes two damaged files, and the error says what to do; not tried |
| N56 | fixed | NoMajorityTest; A3 holds |
| N57 | fixed | NoMajorityTest. Forty listings alone failed within 28 s before the fix |
| N58 | fixed | JobEndingTest.aJobThatMustEndDuringALongScanForHeldOutRowsLosesNoIteration, StuckWorkTest, TrainingSimulationTest |
| N59 | open | By reading: letting those files give way for room would lose merged tables' rows in a recovery, and the collector cannot tell a drop's garbage from a merge's |
| N60 | open | Read only. Slices by a hash would read every table once for each slice |
| N61 | fixed | `JobsTest.aKeptVersionKeepsTheRecipeOfItsRunsLaterIterations`; not for runs whose last version went before the upgrade. |
| N62 | open | Not tried |
| N63 | fixed | `CacheMendsTest` |
| N64 | open | Not tried again: with a password alone, her request cannot be told from a lucky guess (its bug file) |
| N65 | open | A format-1 backup has the same records for a narrowed view and an untouched one, so it stays closed |
| N66 | open | Read only; its `@KnownBug` stays. Cause: `StripeReader` sums average value sizes as if each array had one element, and ORC's statistics give no widest row |
| N67 | fixed | `ArchiveWriterTest.aNoticeThatStaysHindersNoBackupUnlessBothNamesOfAFileAreInDanger`; the file is saved under a spare name |
| N68 | open | Not run: it needs 400 and 1,000 nodes. Checks keep off sick nodes, which has only CheckDealerTest |
| N70 | limit | Not tried. It costs balance and copying, and no data |
| N71 | open | Five of its six are fixed. `İ` is left: `UnusualStatementsTest.aModelFindsAColumnWhoseNameGrowsWhenItIsLowered` |
| N72 | open | The check of drawn rows is fixed (CheckDealerTest.aNodeThatOtherJobsHaveFilledIsPassedOver). By reading, one with holdout_rows = 0 can still fail on a filled node. The Iceberg parts were not looked at |
| N75 | fixed | The misleading error of a long row pattern: HostileClientsTest.aRowPatternThatOverflowsTheStackIsBlamed. Nine patterns ended no node |
| N78 | limit | The notice must stay, since its writer may only be paused, so the simulation still allows it. It no longer refuses a backup |
| N89 | limit | The four files can no longer be identified. In one new run, wiping two of four disks seconds after a TRAIN lost six files, all of the model that had two copies; the table was whole |
| N90 | fixed | OwedLinesTest, TroubledNodesTest.theAuditLogOutlivesItsGatewaysProcessAndDisk, for a killed gateway. A power cut can still take the last lines; lost clients were only reasoned about |
| N91 | fixed | `IcebergFiltersTest.aDecimalWhoseTruncationHasADigitTooManyIsRefused` |
| N92 | does not show | Not retraced against NumPy. `WideProgramsTest` (40 seeds, three precisions) and `GradientTest` pass |
| N94 | open | Read only. A leaving gateway waits for other gateways' statements that have tasks on it, which may explain the 94 s |
| N96 | does not show | One try: 20,000 vectors of 1,000 reals under `UNION ALL` and `GROUP BY` trained on two nodes of 1536M |
| N97 | open | The failed thread is fixed (ErrandsTest.anErrandThatIsCancelledDoesNotFailItsThread). The engine's "unexpected state" was not traced |
| N101 | fixed | ResumedGatewayTest.aRecoveryGivesUpNeitherOfTwoBranchesIfOnlyTheWitnessesKnowWhichWasConfirmed |
| N102 | fixed | ClonedGatewayTest.aSingleWitnessThatVouchedForACloneHelpsTheOriginalNoMore |
| N103 | fixed | `CopiedTablesTest.aCopyOfAFileInAnotherFolderIsNotTheTables` |
| N104 | fixed | The 100 ms: ReplicaTest.aReadIsToldOfAnEntryAsSoonAsThatIsAcknowledged. That the replaced process ends is still assumed |
| N105 | fixed | WitnessSimulationTest.twoBranchesNeedNoOperator; 70,000 schedules pass, of which 95 are excused stops that a recovery ends |
| N106 | fixed | A note names the first joined row: `SavedFilesTest.pointsOutLinesThatQuotesHaveJoined` |
| N107 | fixed | `FieldParserTest.aCodeIsRefusedAtAnyDepth` |
| N108 | limit | journal/definitions-by-version.md argues that no rule exists: a misspelt call can be the very statement that an old client validly sends. Nobody else has checked the argument |
| N109 | fixed | `ExchangeTest.aWideNetworkRoundsInOnnxRuntimeAsItDoesInPredict`. Its second half, zeros for an unknown key where a program draws a random row, was not touched and stays a documented limit |
