# IN and NOT IN over several columns ignored the NULLs in a subquery's rows, and DELETE removed rows that it did not name

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D5, which holds now
- **Test:** the script `answers/subqueries.sql`

**How it showed.** `(a, b) NOT IN (SELECT a, b ...)` passed rows whose answer was unknown, and `(1, NULL) IN (SELECT 1, NULL)` was true.

**Cause.** A semi-join asks whether rows are identical, not whether they are equal. The plan for a correlated `IN` took an unknown comparison of rows for false.

**Fix.** `SubqueryComparisons` rewrites these before Trino does. Where only true counts, as in a plain `WHERE ... IN`, the semi-join stays and the subquery keeps only values that equal themselves. Elsewhere a join finds the pairs whose comparison is not false:
values without NULLs meet by their hash, and the others meet all. The script also tries arrays, a correlated subquery, `= ALL`, `<> ANY`, an empty subquery, and a column that cannot be grouped by. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** `NOT IN` over rows is a join and an aggregation instead of a semi-join, and each row that has a NULL field is compared with the whole other side. `ALL` and `ANY` over rows or arrays compare all pairs. Neither was timed.

**Second look.** It was run for rows, arrays and maps, in a view, `DELETE` and `MERGE` on three nodes, and in about forty shapes of subquery beside the unfixed build. No answer was wrong, but [one shape had become refused](arrays-compared-with-an-unnest-were-refused.md).
