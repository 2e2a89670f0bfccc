# An Iceberg table that was read at two versions gave other bits than their copies

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Reproduction:** none
- **Test:** `StagedSourcesTest.aTableThatIsReadAtTwoVersionsGivesTheBitsOfTheirCopies`

**How it showed.** A table of 2.2 million rows was joined with its own earlier version of half as many. The model of their stored copies was drawn by its ids, and this one was not, so their fingerprints differed.

**Cause.** [The count](../counting-attached-tables.md) found its table by name, and so took both versions for the one that was looked up last.

**Fix.** Each lookup is kept, and Iceberg's connector tells them apart by their snapshots. The test fails without the fix.

**Cost.** None.
