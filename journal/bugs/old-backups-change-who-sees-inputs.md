# Restoring a backup of an earlier release hides the inputs of its models that read a view

- **Area:** access
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `ContentAgeTest.anEarlierReleasesBackupKeepsInputsOpen`
- **Known issue:** After a backup of an earlier release is restored, only owners and administrators see the inputs of its models that read a view, until those are created again.

**How it showed.** It is what remains of [the fix for restored views](restore-took-rights-to-models-of-views.md).

**Cause.** Those backups do not say when a view was last replaced.

**Fix.** None so far. A view that was narrowed after the fitting and one that was not give the same backup, so opening the one would open the other, and the refusal is the safe side.

**Cost.** None.
