# An `INSERT` of a low decimal into truncated partitions had an unknown outcome

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the promise checker, and then by hand on 377fade0
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aDecimalWhoseTruncationHasADigitTooManyIsRefused`

**How it showed.** -99.5 in a `decimal(4, 2)` under `truncate(x, 1000)` gave an internal error.

**Cause.** Its partition, -100.00, has a digit too many for the type, which showed only in the commit.

**Fix.** The row is refused as it is written.

**Cost.** None.
