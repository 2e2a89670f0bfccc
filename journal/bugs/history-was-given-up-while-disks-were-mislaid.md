# A model's history was given up for good while its disks were only mislaid

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H2, which holds now
- **Test:** `LostDisksTest.aPartOfTheHistoryThatWasMislaidIsBackWithItsCopies`, `LostDisksTest.aLostPartOfTheHistoryHarmsNothingElse`

**How it showed.** The holders of an old segment came up empty. A `RESTORE VERSION`, a job's attempt or a third copy meanwhile marked it as lost, and later versions never read it again.

**Cause.** `LossHistory` stored "lost" as final, so that the file would fail no backup.

**Fix.** Nothing marks a segment any more. Later versions keep naming it, and each read looks again, also at segments that an older release marked. A backup leaves a lost segment out and says so, unless the earlier backup has it, and a restore turns it into a named gap. Two tests waited for the versions to let go of the file. They now back up without that wait.

**Cost.** A segment that is really lost counts as a lost file for as long as its model lives. Until the model is dropped, `weft status` exits with 1, and a drain of a node in that segment's group waits. The backup protocol gains the step `lost-losses`.

**Second look.** By reading, no path but a restore marks a segment. The drain that waits for a lost segment names the file, as it does for a table, so that stays a cost.
