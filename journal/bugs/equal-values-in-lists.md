# IN missed equal values whose bits differ, and IN and ALL took NaN for a number

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D10, which holds now
- **Test:** the scripts `answers/lists.sql` and `answers/subqueries.sql`

**How it showed.** `r IN (0, 5)` missed a REAL -0, a list of times missed the same instant in another zone, and `d IN (d, 5)`, `d IN (subquery)` and `2 > ALL (subquery)` were true with a NaN.

**Cause.** Both compilers of short lists switch on bits. One rule takes a value to be in a list that names it. A semi-join finds NaN identical to NaN, and `max` passes over it.

**Fix.** Such lists are compared with `=`, and the rule skips types that can hold a NaN. For subqueries, `SubqueryComparisons` ranks NaN so that no comparison with it holds. The caveat in docs/tables.md is gone. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** `NOT IN` and `ALL` over a subquery of doubles compare small rows instead of numbers.

**Second look.** `IN`, `ANY` and `ALL` were run against the single comparisons for doubles, reals, NUMBERs and times with zones, with correlated and empty subqueries. That found [a NaN of NUMBER under ANY](nan-of-number-hid-values-from-any.md).
