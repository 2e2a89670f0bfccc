# A NaN of the type NUMBER hid a subquery's other values from < ANY

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/subqueries.sql`

**How it showed.** `n < ANY (subquery)` was false for 0 when the subquery held 1 and NaN. It was found by checking `IN`, `ANY` and `ALL` against the single comparisons that they stand for, and seen by hand before the fix.

**Cause.** Trino compares with the subquery's greatest value. For doubles and reals that passes over a NaN, but for NUMBER it is the NaN.

**Fix.** `SubqueryComparisons` ranks NaN for `ANY` over NUMBER, as it did for `ALL`.

**Cost.** Such a comparison compares small rows instead of numbers.

**Second look.** Eleven comparisons with `ANY` and `ALL` were run, with NaN on either side and with NULL. All were right.
