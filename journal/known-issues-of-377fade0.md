# The known issues of 377fade0

The outside check of 377fade0 numbered the weaknesses that our own documents admitted. Each is to end as fixed, as a limit that the manual states, or as something that does not show.
Those that are open or unsettled have not got there yet.

| Number | Outcome | Evidence, and what is left |
|---|---|---|
| N1 | open | Fixed for the only gateway beside three workers (`JurySimulationTest`, 70,000 schedules). Left: several gateways with fewer than three workers, and the only gateway with at most two, with four, or with three of which two share another rack or machine. journal/losses-without-a-fix.md argues that those have no fix. `ResumedGatewayTest.aFollowerThatIsResumedWithoutWorkersUndoesNoCommit` |
| N2 | open | The catalog now holds each node's mount too, which covers new containers (`MountGuardTest`, `MountedDiskTest.theCatalogKeepsANodeFromJoiningWithoutItsDisk`). Other disks that are mounted in turn and swapped back together remain |
| N3 | open | Quorums of four witnesses of five were built and simulated: 2 forks in place of 27 in 3,000 schedules, but 79 stops beside racks. journal/patches/four-witnesses-of-five.patch. A panel that always binds is not built |
| N4 | open | Fixed where most workers saved the change (CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForAWorkerThatComesLate). The rest: theOnlyGatewayOnAnOldDiskWaitsForTheOneWorkerThatKnowsBetter |
| N5 | fixed | LoneGatewayTest.aLogThatIsCutBetweenTwoEntriesAndHasLostItsMarkStopsIt |
| N6 | limit | By reading: docs/cluster.md states both losses, and each takes an operator's act. P96 and P158 promise no more |
| N7 | limit | A second reader accepts the argument in journal/losses-without-a-fix.md: disks are finite, and a confirmed change had dropped or replaced what is missing. docs/cluster.md and docs/storage.md state it, within P159. Neither the argument nor the manual covers that the list goes by lengths, and an early drain is only advised against |
| N8 | limit | By reading only: every holder's copy goes bad after its check, and the leaver's is gone too, which is the loss of all copies at once. A second reader found it in docs/guarantees.md, within P140 and P151 |
| N9 | limit | By reading: no system survives the loss of every copy (P151). docs/storage.md gives the copies, the writes with two machines and the weekly check. Only the journal has the odds of planned triples |
| N10 | limit | A timed search now repeats a lost leader while it has time (`SearchEndingTest.aTimedSearchThatHasTimeLeftComputesItsLostLeaderAgain`), and after that fails and names the loss. A second reader found the other, unchanged cases in docs/guarantees.md, docs/upgrading.md and docs/models.md, within P73 and P189 |
| N11 | limit | By reading: it is the first assumption of docs/guarantees.md, and P151 excepts a machine that lies |
| N12 | limit | It showed by hand on 377fade0, and Weft then refused the table. By reading, Weft cannot stop another program's write; docs/guarantees.md and docs/attached-catalogs.md say so, within P215 |
| N13 | fixed | `ServedTablesTest.aDropSparesATableThatIsRenamedBeforeItAndAgainDuringItsSearch`. Limit: a rename into a schema closed to Weft's keys cannot be seen |
| N14 | fixed | `SharedMountsTest`, `FolderTableTest.aCreationThatOtherNodesDoNotSeeIsNeverFinished` |
| N15 | does not show | In the outside check of 377fade0, a late PUT after the drop brought back no table of Iceberg or Parquet. `OtherPeoplesFilesTest.aCreationWhoseFilesWereDeletedIsNeverSeen` holds back that request |
| N16 | limit | A silent node no longer counts as short (`HistoryKeeperTest`), the log names what went, and `weft status` counts it. A second reader found the same figures in docs/tables.md and P127 |
| N17 | unsettled | By reading: a released build cannot be changed, and ORC's lost sign cannot be regained. But no page of the manual says that old damage stays, and docs/upgrading.md does not warn against going back to 93ebad7. No repair of the unreadable Iceberg tables or the stale entries was tried |
| N18 | fixed | `FileRefRewriterTest.aNameOrACommentStaysEvenIfItIsNothingButAFilesName` |
| N19 | limit | By reading: Trino's listings give no ETag, and a file system has none. A second reader found it in docs/guarantees.md and in P212 itself. S3 has an ETag, so there it is a choice |
| N20 | fixed | `DamagedTablesTest.aFileOfParquetThatIsReplacedDuringAStatementFailsIt`. Not noticed: a new time within a second of the old, or a scan that LIMIT ends early |
| N21 | fixed | A new table always gets the note: `LoadTest.theFirstLineIsTheHeaderAndIsShownUnlessTheUserConfirmsIt` |
| N22 | limit | `1.250` alone between commas is byte for byte what an unload of a decimal writes; unchanged. A second reader found this very case in docs/guarantees.md, and P207 holds only as far as the file shows the meaning |
| N23 | fixed | `ScalingFitterTest.severalDifferentAbsurdLabelsAreWild`, for up to nine labels or one in a thousand, from about 5,000 ranges away. A label that follows a feature beyond its bounds remains a limit |
| N24 | fixed | `VerdictsTest.aCategoryThatOnlyHeldOutIdsHaveIsScoredAsAnUnknownOne`, `VerdictsTest.soIsSuchATermAmongMoreThanASurveyCounts`. The label, and models without an id, are fitted to all rows as documented; see journal/bugs/common-terms-of-held-out-ids-kept-random-weights.md |
| N25 | fixed | VerdictsTest.aTransformThatNewTypesAlterNeedsARefit |
| N26 | limit | By reading: docs/embeddings.md gives the odds and the remedy. P72 promises separate vectors only to numbers |
| N27 | limit | By reading. Clones and imports of withheld versions are now kept out (`VerdictsTest`). A second reader found the three margins, the constant, no judging without a holdout and the unjudged checkpoint in docs/versions.md and docs/guarantees.md, within P184 and the changed P79 |
| N28 | fixed | The script `feed/tied-rows.sql` |
| N29 | fixed | The committed write: `TrustingClusterTest.aWriteThatIsCancelledAfterItsCommitIsNotRecordedAsFailed`. The row's other parts are documented limits |
| N30 | limit | By reading: docs/tables.md names this very case and advises `MERGE`. P28 promises only one snapshot |
| N31 | fixed | `date_diff`, in the script `answers/functions.sql` |
| N32 | fixed | ModelContentsTest (read_twice, old_twice), ContentAgeTest; V3 and V10 hold. Of format-3 runs that are no longer kept, any view read with a table still counts as around it |
| N33 | limit | By reading: docs/security.md states the open traffic, the six minutes, the certificates and the unencrypted files. P109 promises encrypted links only with `--encrypt` |
| N34 | does not show | By hand, 3 gateways: with two killed, the one that had seen the change gave the old password 424, and answered system.jobs to the new one. Restarted alone, it serves nobody. A gateway that missed the change is the documented limit, and was not tried. No test added |
| N35 | limit | By reading: docs/security.md states all four ways. P112's short wording, that a view "shows nothing", lacks the view's two exceptions, but its source had both at ad0d0f4c |
| N36 | limit | By reading: docs/security.md states both, and no frozen promise speaks of locking or of hiding names |
| N37 | limit | By reading: docs/security.md gives the rates, the sizes and the 4,000 characters. P114 holds "within its bounds", and P239 asks only that skipped events be counted |
| N38 | open | Steps with the gateway's role and its share of the job. Four causes are fixed, and threads and open files kept their limits in the last two nights; no night has passed (journal/testing.md). Expected failure: `IdleMemoryTest.theSameStatementAgainAndAgainTakesAtMostThriceWhatItHolds` |
| N39 | open | The sixth night, on 377fade0, kept its disks within the limit and failed on memory (journal/testing.md). So the disks' growth did not show again, but no night has passed; see N38 |
| N40 | fixed | Two statements showed: V11, and numeric_histogram(5000000, ...); both in WideValuesTest. normalize and approx_most_frequent ended no node. The kind is not closed in general |
| N41 | fixed | Spare regions grow with the threads of queries, which the heap bounds. `FullHeapExitTest.soItHasOnANodeOfManyThreads`. A node that cannot start a thread still ends, by design |
| N42 | open | Not run. By reading, `Fragments` and `WrittenFiles` bound a write's list of files |
| N43 | fixed | IdleMemoryTest.theSampleDatasTextKeepsToWhatTheNodeHasOutsideItsHeap, ReplayedTextPoolTest |
| N44 | open | G1, a small young space and shrinking gained 783, 661 and 715 MB, against 875 now and a limit of 300. IdleMemoryTest.theSameStatementAgainAndAgainTakesAtMostThriceWhatItHolds |
| N45 | fixed | RejoinRuleTest.anEmptyPanelThatWasNeverCommittedKeepsNoRestartFromTheWitness. If the worker has restarted too, the stop is needed |
| N46 | fixed | CatalogRecoveryTest.gatewaysThatHaveMovedAreRecoveredFromTheOneDiskThatIsLeft |
| N47 | open | Not of Q10's kind: Ratis syncs each vote itself. No fix tried |
| N48 | open | A second reader accepts that no fix covers every run, but rejects that for H4's own run: two fixes are left to try (journal/losses-without-a-fix.md, "The fifth reading") |
| N49 | open | Read, and no fix was tried |
| N50 | limit | By reading: docs/cluster.md and docs/limits.md state the stop, and P155 promises it. It prevents a loss, since those who are left cannot rule out that one of them was resumed. Since 377fade0 there is a further stop; see N84 |
| N51 | fixed | The error names the remedies (StoreNodeTest.aWriteThatOnlyStandInsCouldTakeSaysWhatToDo); the refusal prevents a loss |
| N52 | limit | Not tried, and no test. A second reader found it in docs/commands.md and docs/guarantees.md. P107 speaks of a silent gateway, and this one answers others |
| N53 | limit | Not run. A request that has left cannot be recalled from a service, and a second reader found it in docs/tables.md. The wait can exceed P218's "up to 15 minutes" while the gateway is down, but that page said so at 377fade0, and P131 needs it |
| N54 | fixed | Only word_stem showed: HostileClientsTest.aKilledQueryStopsUsingProcessors. The row's other parts were not changed |
| N55 | limit | Takes two damaged files, and the error says what to do; not tried. A second reader found it in docs/cluster.md. P142 promises this refusal, which narrows P93's "any disk" |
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
| N66 | fixed | `WideForeignRowsTest.soIsOneInAFileOfOrc`. Large files of deletions were not tried |
| N67 | fixed | `ArchiveWriterTest.aNoticeThatStaysHindersNoBackupUnlessBothNamesOfAFileAreInDanger`; the file is saved under a spare name |
| N68 | open | Not run: it needs 400 and 1,000 nodes. Checks keep off sick nodes, which has only CheckDealerTest |
| N69 | unsettled | Not run, since one machine cannot hold 40 TB. P246 and README.md say that it has not been run, but no page of docs/ does. It is a gap in the evidence, and no known fault |
| N70 | limit | Not tried. It costs balance and copying, and no data. A second reader found the disks and old files in docs/limits.md and the racks in docs/storage.md, within P138 |
| N71 | fixed | All six: the script `answers/unusual.sql`, and for `İ` `UnusualStatementsTest.aModelFindsAColumnWhoseNameGrowsWhenItIsLowered` |
| N72 | open | The check of drawn rows is fixed (CheckDealerTest.aNodeThatOtherJobsHaveFilledIsPassedOver). By reading, one with holdout_rows = 0 can still fail on a filled node. The Iceberg parts were not looked at |
| N73 | fixed | The planner counts a table function as a source: the script `answers/unions.sql`, and journal/bugs/union-with-a-table-function-failed.md. Why the plan of `SamplingTest` varied was not traced |
| N74 | unsettled | By reading: the test is unchanged since 377fade0, and still fails for a refused update. A starved JVM is only inferred, and no try to bring the 5 s about is recorded |
| N75 | fixed | The misleading error of a long row pattern: HostileClientsTest.aRowPatternThatOverflowsTheStackIsBlamed. Nine patterns ended no node |
| N76 | fixed | `StoreNodeTest.aWriteOnNodesWithoutTheirDisksGetsACopyOnOneWhoseDiskWasReplacedLongAgo`, `ArchiveWriterTest.aRestoreFindsTheOneNodeThatCanDoIt`. By reading; a second reader did not search for rarer ones |
| N77 | as strict | The verdict in journal/small-groups.md, by someone who traced seed 31001083 again |
| N78 | weaker | A former member's notice must stay, since its writer may only be paused (`ArchiveWriterTest.aBackupOutlastsTheDeletionOfItsFileByAPausedWriter`). A spare now passes only if a notice named its file |
| N79 | as strict | A second reader read the repair 559def97. It only adds a way to forget a strike, so it can only take excuses away, and it covers the condition of da1bed04. The excuse during a move still needs a retention, a strike on every holder and a kept copy |
| N80 | fixed | `VersionFilesTest.aFileThatWasCollectedExplainsNothing`. No night has run with it |
| N81 | as strict | The verdict in journal/testing.md: the window is as wide, and the old pace would fail it |
| N82 | as strict | A second reader read b2741b37. The test now demands the log's line that a step for its own table got no answer from the paused worker's port, which proves what the second attempt did. It also checks more files and rows |
| N83 | as strict | By reading: `0s` is stricter about losses, and `DurabilityTest` has its day. `weft faults --history` runs with a day (seed 810802 held), but without the faults that fill several disks, and `SPACE_RETURNS` then judges nothing. Its default is still `0s` |
| N84 | weaker | By a second reader's reading of 709f1561: it no longer demands service after a gateway and two of three workers die in turn. That follows P155 on purpose, and the new case demands the stop and its end. Since then 0fe4a632 has weakened `allGatewaysNeedNoWitness` too: the gateways restart in turn, as together they now wait for half the workers, which breaks P94 to mend N4 |
| N85 | weaker | Comparing the bits of `classifier` again was tried. They differ for all four releases, 377fade0 included, and the cause was not traced |
| N86 | as strict | Not read again. journal/wrong-by-default.md records someone else's check, and that `DrainedLeaderTest`, first found slightly weaker, now sends one `TRAIN` as its script does |
| N87 | fixed | `_once` in stories.py has the deadline of `insist`. That checker has not been run since |
| N88 | as strict | By a second reader's reading of 545ae7ba: the plant still strips all conditions, now from the `Jobs.commit` that the driver calls, and `catchesPlantedBugs` fails unless it breaks promise 3. journal/testing.md finds `FeedFaultsTest` stricter, but for its lost clone to 8 bits |
| N89 | limit | The four files can no longer be identified. In one new run, wiping two of four disks seconds after a TRAIN lost six files, all of the model that had two copies; the table was whole. A second reader found that in docs/storage.md, within P87 |
| N90 | fixed | OwedLinesTest, TroubledNodesTest.theAuditLogOutlivesItsGatewaysProcessAndDisk, for a killed gateway. A power cut can still take the last lines; lost clients were only reasoned about |
| N91 | fixed | `IcebergFiltersTest.aDecimalWhoseTruncationHasADigitTooManyIsRefused` |
| N92 | does not show | Not retraced against NumPy. `WideProgramsTest` (40 seeds, three precisions) and `GradientTest` pass |
| N93 | unsettled | By reading: no replay of these seeds on a quiet machine is recorded, so a hang is still not ruled out. `RECOVERS` has since broken once more, when a dead gateway's drain took over 180 s (seed 304); four later drains ended |
| N94 | open | Read only. A leaving gateway waits for other gateways' statements that have tasks on it, which may explain the 94 s |
| N95 | unsettled | By reading: no trace of these waits is recorded. They miss P99's targets, and a later run missed one too (22.7 s for 15, seed 9100202), at a load that says nothing about speed |
| N96 | does not show | One try: 20,000 vectors of 1,000 reals under `UNION ALL` and `GROUP BY` trained on two nodes of 1536M |
| N97 | open | The failed thread is fixed (ErrandsTest.anErrandThatIsCancelledDoesNotFailItsThread). The engine's "unexpected state" was not traced |
| N98 | unsettled | By reading: journal/admitted-faults.md has all four as not seen again, and names a likely cause for three. No try to bring one about is recorded, and the last needs 100 machines |
| N99 | unsettled | Partly closed: `JurySimulationTest` simulates the jury, and checked runs have since had one gateway with five workers (seed 405), attached catalogs, and parts of P130 and P133. A second reader found no record of backups to S3 under faults, and did not trace the rest |
| N100 | unsettled | Python's client has been tried, and has `PythonTest`. A Hive metastore, real Glue and ARM were not run, as docs/attached-catalogs.md and docs/limits.md say. No new search for the JIT's fault is recorded |
| N101 | fixed | ResumedGatewayTest.aRecoveryGivesUpNeitherOfTwoBranchesIfOnlyTheWitnessesKnowWhichWasConfirmed |
| N102 | fixed | ClonedGatewayTest.aSingleWitnessThatVouchedForACloneHelpsTheOriginalNoMore |
| N103 | fixed | `CopiedTablesTest.aCopyOfAFileInAnotherFolderIsNotTheTables` |
| N104 | fixed | The 100 ms: ReplicaTest.aReadIsToldOfAnEntryAsSoonAsThatIsAcknowledged. That the replaced process ends is still assumed |
| N105 | fixed | WitnessSimulationTest.twoBranchesNeedNoOperator; 70,000 schedules pass, of which 95 are excused stops that a recovery ends |
| N106 | fixed | A note names the first joined row: `SavedFilesTest.pointsOutLinesThatQuotesHaveJoined` |
| N107 | fixed | `FieldParserTest.aCodeIsRefusedAtAnyDepth` |
| N108 | limit | journal/definitions-by-version.md argues that no rule exists: a misspelt call can be the very statement that an old client validly sends. Nobody else has checked the argument |
| N109 | fixed | `ExchangeTest.aWideNetworkRoundsInOnnxRuntimeAsItDoesInPredict`. Its second half, zeros for an unknown key where a program draws a random row, was not touched and stays a documented limit |
