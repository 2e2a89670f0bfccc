# Importance was measured on five rare rows

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H305)
- **Test:** `RareRowsTest.importanceGoesByAllRareRows`

**How it showed.** For a label of 0.1%, noise ranked above a real feature for four of ten large inputs.

**Cause.** The 4,096 rows were drawn uniformly, and the rare ones make most of the loss.

**Fix.** Rare classes have a sample of their own, which gets up to half of the rows, and is weighted back. Shuffled values still come from rows in their natural shares. The test fails on bcc05fe3.

**Cost.** A second sample in memory. A model that was fitted before format 5 has no record of its rare classes, and needs a refit for this.
