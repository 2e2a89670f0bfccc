# A row without a match in a left join was counted as no row, or got values from a lateral subquery

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D8, which holds now
- **Test:** the script `answers/joins.sql`

**How it showed.** `count(*)` was 0 for such a row, and `LEFT JOIN LATERAL (SELECT 'yes' ... GROUP BY ...)` gave it 'yes'.

**Cause.** One rule pushed an aggregation without keys below the join. Another lifted the subquery's projection above it.

**Fix.** The first rule skips a join without keys, also a right join. The plan of the second marks its matches, and gives other rows NULL. The rule for subqueries with aggregates applies only to inner joins, and is right. A lateral `DISTINCT` of an outer column, which failed with an internal error, is now refused as an unsupported correlation. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None that was noticed.

**Second look.** About thirty lateral and scalar subqueries were run. That found [an outer column that kept its value](lateral-join-repeated-an-outer-column-without-a-match.md).
