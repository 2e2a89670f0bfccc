# A NEAREST join of a few rows to a long history failed for memory

- **Area:** SQL
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second test of [the search](../as-of-join.md#a-second-test), before its release
- **Reproduction:** none
- **Test:** `NearestJoinTest.pairsFewRowsWithAHistoryThatFitsOnNoNode`

**How it showed.** Joining 30 rows to 4 million candidates, with no key or with two, failed with `EXCEEDED_LOCAL_MEMORY_LIMIT` at 80 MB for each node. Ranking all pairs took 2 s and 5 MB.

**Cause.** The choice of the plan weighed only time. Trino's plan streams the candidates past a small left side, while the search holds all of a key.

**Fix.** Where the candidates would not fit on one node, `SearchNearest` keeps Trino's plan for up to 10,000 left rows. If their number is unknown, it does so where an average key would not fit.

**Cost.** Such joins take as long as in the last release. With more rows, or an unknown number, a busy or computed key that does not fit still fails.
