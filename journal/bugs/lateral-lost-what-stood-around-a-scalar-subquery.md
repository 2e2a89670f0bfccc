# A `LATERAL` lost what stood around a scalar subquery without a match

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D309)
- **Test:** the script `answers/rules.sql`

**How it showed.** `LATERAL (SELECT coalesce((SELECT ...), 0))` gave NULL in all its columns for an outer row without a match. With `random()` beside it the row was lost.

**Cause.** Trino's rule removes the step that gives a row of NULLs for none from under its projections, and makes all of it the padded side of a left join.

**Fix.** The projections are lifted above that join (`SubqueryMends.computeAfterPadding`). A correlated subquery of several columns was NULL without a match by the same accident. It stays so, since `IS NULL` is how programs ask for that. The test's statements gave the wrong answer on bcc05fe3.
