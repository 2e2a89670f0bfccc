# A refit before `TRAIN` let a corrupt night be published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T1)
- **Reproduction:** T1
- **Test:** `VerdictsTest.refitsDoNotMakeABadNightUsual`, `VerdictsTest.aNightWithANewColumnIsPublishedOnlyIfItsRowsAreSound`, `RandomLivesTest`

**How it showed.** Labels were inverted, and a plain `REFIT` came before `TRAIN`. The night was published, and production's accuracy fell from 0.92 to 0.08. So was a night with 48% NULL labels.

**Cause.** The refitted version was published without held-out rows and with tonight's snapshot, so "the rows kept with it" were drawn from the bad data. The refit's scan also set the usual share of NULL labels.

**Fix.** The version keeps its parent's rows, which are never drawn again from the refit's tables, and the model keeps its first share. The upgrade hands the rows on to stored refits. [The design](../one-decision-to-publish.md) says how new columns are judged.

**Cost.** A night that learns a common new class does worse on the earlier rows, as one with junk labels does, and needs `PUBLISH`. So does the next night if a refitted version's rows are lost.
