# Four or more sums of a CASE tested their conditions once for all equal values

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** A row of `sum(CASE WHEN hour(t) = 10 THEN n END)` and three like it counted an instant in Tokyo at the hour that it has in London. With `random()` in the conditions, each sum took all rows or none. And rows that no sum takes could overflow a bigint.

**Cause.** If all conditions use one column, Trino first groups and sums all rows by that column, and tests the conditions on the groups.

**Fix.** The rule is switched off. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Such a query evaluates each `CASE` for each row, as it does with three sums.

**Second look.** Four sums that tell 0 from -0 were right, and a client cannot switch the rule on again.
