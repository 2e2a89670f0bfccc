# In a LEFT JOIN LATERAL, an outer column that the subquery repeated kept its value for a row without a match

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/joins.sql`

**How it showed.** `t LEFT JOIN LATERAL (SELECT t.b AS z FROM u WHERE u.a = t.a + 1 GROUP BY u.b) ON true` gave `z` the value of `t.b` where it is NULL. Over an `UNNEST` the same failed with an internal error, also in a scalar subquery. It is a cousin of [values without a match](left-join-computed-values-without-a-match.md).

**Cause.** Trino takes a column that merely repeats another for that very column, also where one is the subquery's and the other the outer query's.

**Fix.** Where NULLs can take the place of a subquery's row, such a column is kept apart by a cast to its own type. The wrong answer and the errors were seen by hand before the fix, with queries like the script's. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** About thirty lateral joins and scalar subqueries that repeat an outer column were run on this build and on ad0d0f4c. Three wrong answers and one internal error became right, and none that had worked is now refused; most are unsupported in both.
