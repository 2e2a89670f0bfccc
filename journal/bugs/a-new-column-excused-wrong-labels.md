# A refit that added a column let a night with wrong labels be published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of publishing
- **Reproduction:** none
- **Test:** `VerdictsTest.aNewColumnDoesNotExcuseWrongLabelsThatAreEasyToPredict`

**How it showed.** Half of the true labels became false, and a refit added a column. The night was published, and predicted true for none of 20,000 rows, where the version before did for 1,863. Without the column it was withheld.

**Cause.** The earlier held-out rows lack the new column, so their objection was dropped unless the published version's loss had risen on tonight's rows. Labels that fall to the common class lower that loss.

**Fix.** The objection also stands if that loss has fallen by 15%, or if the labels are spread otherwise. See [the design](../one-decision-to-publish.md).

**Cost.** A sound night that relies on a new column needs `PUBLISH` more often if few rows are held out, or few for each class. Damage that keeps the labels' spread, and moves that loss by less, is still not told from chance on such a night.
