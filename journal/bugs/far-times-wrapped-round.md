# Times beyond their types became other times

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/far-times`

**How it showed.** `CAST('300000-01-01' AS timestamp(6))` was in the year -284555, and a date eleven million years ahead was before 2001.

**Cause.** Sums and products were not checked.

**Fix.** `OverflowMends` makes them fail.
