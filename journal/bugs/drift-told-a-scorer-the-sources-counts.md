# `drift` told a user who may only score the source's exact counts

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (V7)
- **Reproduction:** V7
- **Test:** `GuardedClusterTest.aCallInAnExpressionNeedsTheRightToScoreOfWhoeverWroteIt`

**How it showed.** Three calls on one row each gave the source's number of rows, and how many had each diagnosis.

**Cause.** Drift is an exact function of stored counts, and asked only for `SCORE`.

**Fix.** It also takes the right to the source, as `drifted_columns` in `system.jobs` does.

**The other functions** read no stored count. `explain_prediction` lets a scorer find a feature's mean, and `evaluate` tells whether the model knows a value that the scorer names.
Those are parts of the function that the model computes: `predict` takes NULL for the mean, and all unknown categories for one. So they stay with `SCORE`.

**Cost.** A user who monitors drift needs a grant on the source, and each call analyses the model's query.
