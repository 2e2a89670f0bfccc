# `evaluate` made a partition of no rows, and `feature_importance` gave NaN for rows without weight

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the checks of the promises (N71)
- **Reproduction:** none
- **Test:** the script `feed/repeated-rows.sql`

**How it showed.** With `PARTITION BY` and an empty input, `evaluate` gave one row. With all weights 0, each importance was NaN.

**Cause.** `evaluate` keeps an empty input, which is right only without partitions. The loss was divided by the sum of the weights.

**Fix.** Both give no row, as `GROUP BY` does, and as `feature_importance` does without labels.

**Cost.** None.
