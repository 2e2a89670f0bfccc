# The mean of bigints over a window depended on the order of its rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O8)
- **Reproduction:** O8
- **Test:** `answers/windows.sql`, `UsedTwiceTest`

**How it showed.** A query that was used twice had two different means.

**Cause.** Our exact accumulators replaced those that Trino declares, and this aggregate declares none.

**Fix.** They go by the aggregate's own class.

**Cost.** None.
