# A write with `ORDER BY` stored its rows in another order

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (K303)
- **Test:** `RowOrderTest.wideRowsKeepTheOrderOfAnOrderBy`

**How it showed.** Of 40 rows of a megabyte that were sorted by name, ten were stored behind a later one.

**Cause.** `Strands` guesses from ids which pages came from one split, and regroups them. It was off for merges and `sorted_by`, but did not know of an `ORDER BY`.

**Fix.** `SortWrites` tells the writers when their rows come from a sort, and they then guess nothing.

**Cost.** None.

**Seen to fail.** The test fails on bcc05fe3.
