# `NEAREST` of a few filtered rows failed for memory beside a busy key

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D308)
- **Test:** `NearestJoinTest.pairsTheFewRowsThatAComputedConditionLeavesWithABusyKey`

**How it showed.** Thirty rows, picked by `id % 1000 = 0`, failed at 80 MB against a history of which one key had 95%. 45dc9e81 answered that.

**Cause.** With a computed condition the left rows counted as unknown, even under a `LIMIT`, and the search was chosen unless an average key would not fit.

**Fix.** If the history would not fit on a node, `RowsAtMost` makes a high estimate. It tries a condition on one integer or date with 4,096 values from that column's range, and takes any other to leave all rows. Up to 10,000 rows are then paired, as they are without a condition. The test fails on bcc05fe3. [Other conditions are still open](nearest-of-uncounted-rows-fails-for-a-busy-key.md).

**Cost.** A column whose values all meet the condition, although its range hardly does, gets the slow plan of 45dc9e81.
