# A filter on a text cast to a date lost the years that do not have four digits

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/casts.sql`

**How it showed.** `WHERE CAST(s AS date) < DATE '2019-01-01'` lost `'300-01-01'`, and `>` lost `'10000-01-01'`.

**Cause.** Trino adds a range of texts to the filter, as if texts were in the order of their dates.

**Fix.** Only `=` and `<>` give such a range. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** `<`, `>` and `BETWEEN` on a text that is cast to a date skip no files by their statistics.

**Second look.** By reading, the mend only takes a range away, which cannot lose a row.
