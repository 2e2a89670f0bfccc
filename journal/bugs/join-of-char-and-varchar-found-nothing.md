# A join of CHAR to VARCHAR lost every row whose key was shorter than its column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D14, which holds now
- **Test:** the script `answers/joins.sql`

**How it showed.** Such a join, and `IN` with a subquery, gave no rows.

**Cause.** The join's keys were turned into a filter on the CHAR column as if the cast to VARCHAR padded. It trims.

**Fix.** No filter is made over a cast from CHAR. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** The keys of such a join no longer let its scan skip files.

**Second look.** The cure was read, and an `IN` of CHAR among VARCHARs and comparisons of a cast to CHAR with a constant were run, and were right.
