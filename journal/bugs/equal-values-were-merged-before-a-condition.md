# Equal values were merged before a join's or a subquery's condition could tell them apart

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the scripts `answers/equalities.sql` and `answers/groups.sql`

**How it showed.** These are cousins of [equal values that stood in for each other](equal-values-stood-in-for-each-other.md). With one instant in two zones, `EXISTS (SELECT 1 FROM r WHERE r.t = l.t AND hour(r.t) = hour(l.t))` was false for one of them.
A subquery with `count(DISTINCT t)`, `GROUP BY t` or `ORDER BY ... LIMIT` went wrong likewise, and so did a sum above a join on `hour(c.t) + hours < 24`.

**Cause.** Trino moves a subquery's conditions on the outer row above its grouping or limit, and part of a sum below a join. Either way rows are grouped by a column before the condition sees them.

**Fix.** Neither is done if the condition may tell [twins](../equal-values.md) of that column apart. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Other rules take over for `EXISTS`, for `count(DISTINCT ...)` and for an inner `LATERAL` that groups. A subquery with such a condition and `ORDER BY ... LIMIT`, or a scalar one that groups by that column, is now refused as unsupported, also if the column has no twins.

**Second look.** Conditions that tell 0 from -0 were run in scalar subqueries, `IN`, `EXISTS`, a lateral `DISTINCT`, and under counts above inner and left joins. All were right.
