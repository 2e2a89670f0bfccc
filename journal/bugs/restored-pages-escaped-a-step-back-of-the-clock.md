# A restored table with a long history answered a moment that a step back of the clock had left in doubt

- **Area:** store
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of reads by time
- **Reproduction:** none
- **Test:** `HistoryKeeperTest.allRestoredVersionsCountAsReplacedInTheRevisionOfTheRestore`

**How it showed.** A table with `keep_versions = 100` got a misdated row, and then 80 more versions. It refused the moment in doubt, and its restored copy answered with that row. A table with a short history refused both times.

**Cause.** [A restored step](restore-forgot-a-step-back-of-the-clock.md) applies from the revision of the restore on. A page of history took that revision for its last version only, and counted the others back from it by the old catalog's distances. So they seemed to be from before the step.

**Fix.** All versions of a restored page count as replaced in the revision of the restore, like those that have records of their own.

**Cost.** None.
