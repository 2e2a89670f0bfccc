# Bins told the rare rows apart

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H302)
- **Test:** `RareRowsTest.binsDoNotTellRareRowsApartInTenEpochs`

**How it showed.** With five numbers and a label of 0.5%, the default was worse than a constant from the third epoch on.

**Cause.** The number and height of the bins went by all rows, which gave 2,048 bins to 1,600 positives.

**Fix.** They go by the rows of the smallest class. [Rare rows](../rare-rows.md) has the figures. The test fails on bcc05fe3.

**Cost.** Common classes beside a rare one get the coarser bins too. Stored models keep their bins.
