# A clone from an earlier release showed hidden inputs once its original was dropped

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** not recorded; it is what another fix left
- **Reproduction:** none
- **Test:** `ContentAgeTest.aCloneIsAsOldAsItsOriginalThatHasBeenDropped`

**How it showed.** It was left over from [the fix for clones](clone-showed-a-hidden-source.md).

**Cause.** Such a clone took the date of its inputs from its original.

**Fix.** The name of the inputs' file holds the revision at which it was written, just after the fitting, and that now bounds the date. A backup writes the date into the model's rights. For a backup of an earlier release, `weft restore` does that before it renames the file. The date is still lost if an earlier release has already restored such a clone, and a view that was replaced during the very fitting counts as older.

**Cost.** None.

**Second look.** By reading, the new bound can only make inputs older, which hides more, and a restore dates the models before it renames their files. Nothing was found beyond the limits above.
