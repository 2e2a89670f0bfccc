# A gateway that died while it changed an Iceberg table in a folder blocked that name once the table was dropped

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.norDoesWhatOneLeftInAnIcebergTable`, `OtherPeoplesFilesTest.aCommitToADroppedTableThatArrivesLateSparesTheNext`, `OtherPeoplesFilesTest.aDeletionThatArrivesAfterItsDropHasEndedSparesTheNextTable`

**How it showed.** The table could be dropped, but not made again until someone had waited 15 minutes and deleted a marker.

**Cause.** A dead gateway cannot be told from a paused one, which may yet write or delete a version, and the next table's versions had the same names.

**Fix.** [The table's pointer](../iceberg-pointers.md) outlives it, and the next table goes on with its numbers. So no late request can name a file of that table, and there are no markers.

**Cost.** A table that is made again does not begin at `v1`. The catalog keeps the pointers of the last 2,000 dropped tables.
