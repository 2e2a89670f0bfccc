# The known issues of 377fade0

The outside check of 377fade0 numbered the weaknesses that our own documents admitted. Each is to end as fixed, as a limit that the manual states, or as something that does not show.
A number that is not here has not been looked at.

| Number | Outcome | Evidence, and what is left |
|---|---|---|
| N4 | open | CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForAWorkerThatComesLate; no fix tried |
| N5 | open | LoneGatewayTest.aLogThatIsCutBetweenTwoEntriesAndHasLostItsMarkStopsIt (the only gateway's case); no fix tried |
| N13 | fixed | `ServedTablesTest.aDropSparesATableThatIsRenamedBeforeItAndAgainDuringItsSearch`. Limit: a rename into a schema closed to Weft's keys cannot be seen |
| N14 | fixed | `SharedMountsTest`, `FolderTableTest.aCreationThatOtherNodesDoNotSeeIsNeverFinished` |
| N16 | limit | It stays as documented. A silent node no longer counts as short (`HistoryKeeperTest`), the log names what went, and `weft status` counts it |
| N19 | limit | By reading: Trino's listings give no ETag, and a file system has none. docs/guarantees.md states it |
| N20 | fixed | `DamagedTablesTest.aFileOfParquetThatIsReplacedDuringAStatementFailsIt`. Not noticed: a new time within a second of the old, or a scan that LIMIT ends early |
| N21 | fixed | A new table always gets the note: `LoadTest.theFirstLineIsTheHeaderAndIsShownUnlessTheUserConfirmsIt` |
| N22 | limit | `1.250` alone between commas is byte for byte what an unload of a decimal writes; unchanged |
| N24 | limit | By reading only. Documented in nightly-training.md; not changed |
| N25 | open | Not tried. By reading, `a / b` gives other values once `a` is a DOUBLE, and without an id those rows could change sides |
| N27 | limit | By reading. Clones and imports of withheld versions are now kept out (`VerdictsTest`). Three margins, no judging without a holdout, and an unjudged checkpoint stay as documented |
| N32 | fixed | ModelContentsTest (read_twice, old_twice), ContentAgeTest; V3 and V10 hold. Of format-3 runs that are no longer kept, any view read with a table still counts as around it |
| N34 | does not show | By hand, 3 gateways: with two killed, the one that had seen the change gave the old password 424, and answered system.jobs to the new one. Restarted alone, it serves nobody. A gateway that missed the change is the documented limit, and was not tried. No test added |
| N40 | fixed | Two statements showed: V11, and numeric_histogram(5000000, ...); both in WideValuesTest. normalize and approx_most_frequent ended no node. The kind is not closed in general |
| N41 | open | Not tried |
| N42 | open | Not tried |
| N45 | open | RejoinRuleTest.anEmptyPanelThatWasNeverCommittedKeepsNoRestartFromTheWitness (the rule only); no fix tried |
| N53 | limit | Not run. A request that has left cannot be recalled from a service. docs/tables.md states it |
| N54 | fixed | Only word_stem showed: HostileClientsTest.aKilledQueryStopsUsingProcessors. The row's other parts were not changed |
| N61 | fixed | `JobsTest.aKeptVersionKeepsTheRecipeOfItsRunsLaterIterations`; not for runs whose last version went before the upgrade. |
| N64 | open | Not tried again: with a password alone, her request cannot be told from a lucky guess (its bug file) |
| N65 | open | A format-1 backup has the same records for a narrowed view and an untouched one, so it stays closed |
| N66 | open | Read only; its `@KnownBug` stays. Cause: `StripeReader` sums average value sizes as if each array had one element, and ORC's statistics give no widest row |
| N72 | open | Not run. By reading, a restarted INSERT's stray files are unnamed and go with remove_orphan_files; the held-out check belongs to jobs; the pause of five seconds was never seen |
| N75 | does not show | Three running row patterns ended no node. PATTERN (A{0,1500000}) failed as "Node failed (StackOverflowError); can be retried", which misleads; no test or bug file |
| N75 | fixed | The misleading error of a long row pattern: HostileClientsTest.aRowPatternThatOverflowsTheStackIsBlamed. Nine patterns ended no node |
| N90 | fixed | OwedLinesTest, TroubledNodesTest.theAuditLogOutlivesItsGatewaysProcessAndDisk, for a killed gateway. A power cut can still take the last lines; lost clients were only reasoned about |
| N91 | fixed | `IcebergFiltersTest.aDecimalWhoseTruncationHasADigitTooManyIsRefused` |
| N92 | does not show | Not retraced against NumPy. `WideProgramsTest` (40 seeds, three precisions) and `GradientTest` pass |
| N101 | open | Fixed where a running gateway knows of the commit (ResumedGatewayTest.ofTwoBranchesARecoveryTakesTheConfirmedOne). Open where only witnesses knew: aRecoveryTakesTheConfirmedBranchEvenIfItsHolderWasNeverTold |
| N103 | fixed | `CopiedTablesTest.aCopyOfAFileInAnotherFolderIsNotTheTables` |
| N105 | open | Seed 57273 (no plant, no breach) passes, although nothing was fixed for it. No other seed was searched for, so there is no test or bug file |
| N106 | fixed | A note names the first joined row: `SavedFilesTest.pointsOutLinesThatQuotesHaveJoined` |
| N107 | fixed | `FieldParserTest.aCodeIsRefusedAtAnyDepth` |
| N108 | limit | journal/definitions-by-version.md argues that no rule exists: a misspelt call can be the very statement that an old client validly sends. Nobody else has checked the argument |
| N109 | fixed | `ExchangeTest.aWideNetworkRoundsInOnnxRuntimeAsItDoesInPredict`. Its second half, zeros for an unknown key where a program draws a random row, was not touched and stays a documented limit |
