# A damaged log that has also lost its mark passed for a whole catalog in a recovery

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aStumpThatHasLostItsMarkDoesNotPassForAWholeCatalog`, `LoneGatewayTest.aLastSegmentThatIsLostTogetherWithTheMarkStopsIt`, `CatalogFolderTest.aFolderWithoutItsMarkCountsAsCutUntilItsLogGrowsWhicheverStepOfMendingFails`, `CatalogFolderTest.aFolderWithoutItsMarkCountsAsCutUntilItsCatchUpIsWhole`, `CatalogFolderTest.duringACatchUpOnlyTheMarkOfTheKeptHistoryDecides`

**How it showed.** It was found by reading [the fix for another's stump](gateway-went-back-for-the-stump-of-another.md), and forced by deleting the mark in that fix's test. The gateway that was catching up went back, and a confirmed change that it had been sent was given up.
It takes three faults at once, and `weft recover`. Without that command the gateways wait. By reading, a damaged log in the folder of an earlier release, which has no mark, does the same.

**Cause.** A running gateway knows that its log is cut only because the log ends before the mark. Without a mark, the survey of the folder does see the damage, but the folder is then mended and gets a new, empty mark.

**Fix.** A log that is found without its mark is presumed to be cut, whether or not any damage shows, since lost segments leave none. Before the folder is mended, the position just beyond its end is written to `cluster/raft/presumed`.
Until the gateway has caught up beyond that, [the rule for stumps](gateway-went-back-for-the-stump-of-another.md) applies to it. The position is no known commit and no doubt, so it holds up no start, and a torn write in the folder of an earlier release still needs no operator among several gateways.
The same holds for the history that a catch-up keeps, if that loses its mark.

The cousin was the only gateway of a cluster, which went on without a word when its last segment was lost together with the mark. It now refuses a log without a mark that ends in a finished segment. All the tests were seen to fail without the fix.

Two cases cannot be told from [an old copy of the disk](old-disks-under-most-gateways-go-unnoticed.md), and are treated as one: the only gateway's last segment ends exactly after an entry and its mark is lost, or the mark of one of several is behind after a loss of power and the log is cut beyond it. [The first has since been mended](cleanly-cut-log-passes-for-whole.md).

**Cost.** A new small file, and two more synced writes at a start without a mark. A sound log that has no mark counts as cut too, as each does at its first start after an upgrade. If `weft recover` is needed before that gateway has caught up, it may go on from the part that was sent, which keeps more changes but [may name deleted files](recovery-from-an-old-disk-names-deleted-files.md).
The only gateway needs `weft.catalog.accept-damage` if it has no mark and had stopped just between two segments.

**Second look.** Real gateways were upgraded from the previous release with images in their catalogs: three with two torn logs, two of three with `weft recover`, and a single one that had been stopped, killed, or killed again in the middle of mending. No row was lost, and the single one refused only a torn or missing last segment. The new test's case with lost segments failed in 7 of 19 runs, because an early election changed which segments it deleted; choosing them by content instead passed 30 of 30, and failed 6 of 6 without the fix.
