# A DELETE failed with an internal error beside a widening and an INSERT

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (M4)
- **Reproduction:** M4, which holds now
- **Test:** `ColumnSummaryTest.aFilterFromBeforeAWideningJudgesBoundsBeyondItsType`

**How it showed.** While a `DELETE` ran, its column went from `integer` to `bigint`, and 3,000,000,000 was inserted. The `DELETE` failed with "exceeds MAX_INT".

**Cause.** The commit tests newer files with the statement's filter, which read their bounds in the old type.

**Fix.** A bound of a whole number or a decimal is clamped to the type in which it is read. `UPDATE` and `MERGE` commit in the same way.
