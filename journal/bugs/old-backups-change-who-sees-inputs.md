# Restoring a backup of an earlier release hides the inputs of its models that read a view

- **Area:** access
- **Class:** PROMISE
- **State:** open
- **Found by:** not recorded; it is what another fix left
- **Reproduction:** none
- **Test:** `ContentAgeTest.anEarlierReleasesBackupKeepsInputsOpen`
- **Known issue:** After a backup of an earlier release is restored, only owners and administrators see the inputs of its models that read a view, until those are created again.

**How it showed.** It is what remains of [the fix for restored views](restore-took-rights-to-models-of-views.md).

**Cause.** Those backups do not say when a view was last replaced.

**Fix.** None is safe. Take a view over all patients, a model that is fitted on it, and then the view replaced by one over a single ward, which an analyst may read. Take also a view that was over that ward from the start. Such a backup holds a view's last text and no time of it, and replacing a view did not change its rights. So the two backups have the same records for the view, but the first model's inputs hold values of other wards. Any rule that opens the second by its records opens the first.

Fitting the inputs again and comparing them could open a model whose rows have not changed since. It would not serve the others, and whether it opened one would itself tell the analyst something of the hidden rows. Opening only to those who may read the view's tables fails too, since the earlier text may have read other tables.

**Cost.** None.
