# Two distinct counts over an Iceberg table lost the group whose key is NULL

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.twoDistinctCountsKeepTheGroupOfNull`

**How it showed.** `SELECT k, count(DISTINCT a), count(DISTINCT b) FROM lake.main.t GROUP BY k` had no row for the rows whose `k` is NULL, with the default settings. It was found by reading the rule.

**Cause.** Where a connector allows it, as those of attached catalogs do, Trino computes each distinct aggregate in a scan of its own, and joins the results by `=` on their keys. That is not true of NULL or NaN.

**Fix.** Only aggregates without keys are computed apart. The test's statement was seen to be wrong before the fix, by hand. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Such a query over an attached table is planned as it is over one of Weft's own.

**Second look.** Only the cure was read. Without keys each part has exactly one row, so nothing is joined by `=`.
