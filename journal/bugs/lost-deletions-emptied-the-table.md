# Writing off one lost record of deleted rows emptied its table

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M301)
- **Test:** `RacingChangesTest.aLostLayerTakesOnlyTheFilesThatItMayNameEvenWithoutHistory`, `RacingChangesTest.aLostLayerOfFormat5SparesWhatCameAfterItAndTheVersionsBeforeIt`, `HistoryKeeperTest.aLostPageLeavesAGapAndTheOtherVersionsStay`

**How it showed.** The 174 bytes that recorded one deleted row were lost. `WRITE OFF LOST FILES` then took all rows, also 60,000 that were inserted after the `DELETE`, and every earlier version.

**Cause.** Only the layer itself knew which files it named, so without it no row was known to live. And a write-off forgot the whole history, without looking at what that needed.

**Fix.** The layer's root in the catalog says which files it may name, and `TableLoss` takes only those. It keeps each earlier version that needs no lost file. `system.lost_files` counts by the same rule. See [the design](../lost-deletions.md), which also says what is still taken without need.

**Cost.** A layer's root has 100 to 300 more bytes in the catalog, in format 6. A write-off reads the manifests of the table's history.

**Seen to fail.** The test fails with the fix taken out.
