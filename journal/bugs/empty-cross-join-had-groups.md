# GROUP BY over an empty cross join invented groups

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D2, which holds now
- **Test:** the script `answers/joins.sql`

**How it showed.** Every region came out with a NULL sum for a day without sales.

**Cause.** A partial aggregation was pushed below the join with no keys, and such an aggregation gives a row for no input.

**Fix.** Only an aggregation that has keys is pushed. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** An aggregation over a join without keys runs after the join.

**Second look.** The cure was only read, and nothing was found.
