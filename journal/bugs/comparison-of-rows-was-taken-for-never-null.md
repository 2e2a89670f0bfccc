# A comparison of rows was taken for never NULL, which also let NULL into a NOT NULL column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D3, which holds now
- **Test:** the script `answers/compared-rows.sql`, `TableSinkTest`

**How it showed.** `coalesce((a, b) = (1, 2), false)` was NULL, and `INSERT` stored that in a `NOT NULL` column.

**Cause.** Trino looked only at whether the two rows themselves can be NULL.

**Fix.** `=` and `IN` over rows, arrays and maps may now be NULL. `TableSink` also refuses a NULL for a `NOT NULL` column, whatever the plan did. `TableSinkTest` fails without that check. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** `optimize` fails on a table into which the old fault has put such a NULL, until those rows are updated or deleted.

**Second look.** Comparisons of rows, arrays and maps with NULLs were run in projections, `nullif`, joins and `EXISTS`, and were right.
