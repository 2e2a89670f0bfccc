# NULL <> ANY (subquery) was true, and DELETE removed those rows

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D7, which holds now
- **Test:** the script `answers/subqueries.sql`

**How it showed.** With two different values in the subquery, `a <> ANY` was true and `a = ALL` false where `a` was NULL.

**Cause.** Trino writes `min = max AND a = max`, which is false whatever `a` is.

**Fix.** `SubqueryComparisons` makes the answer unknown for a NULL unless the subquery is empty. The script also tries a correlated and an empty subquery. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** `<> ANY` and `= ALL` were run against the single comparisons for seven types, with correlated and empty subqueries, and in a view. All were right.
