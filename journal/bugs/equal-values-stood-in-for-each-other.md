# A join on timestamps with zones, or on doubles, lost rows and showed the other side's value

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a developer, while fixing another bug
- **Reproduction:** none
- **Test:** the script `answers/equalities.sql`

**How it showed.** It was found by reading the code of [a dropped equality](equality-was-dropped-when-its-sides-became-the-same.md). With one instant in two zones, `l.t = r.t AND hour(l.t) = 10` found no match, also in a left join and in `IN`, and `r.t` was shown in the zone of `l.t`.
The same held for 0 and -0. And `hour(t) = 10` above `PARTITION BY t` or `GROUP BY t` took rows out of the group before it was counted.

**Cause.** Trino lets a value stand in for any that is equal to it: it copies filters from one side of a join to the other, keeps only one of the two keys, and moves a filter on a key below its grouping.

**Fix.** `EqualityMends` leaves all three undone for the types that have [such twins](../equal-values.md). Plain comparisons of a key still move below a grouping, since they cannot tell twins apart. The cures are listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** In a join on doubles or on timestamps with zones, a filter on one side's key no longer narrows the other side's scan when the query is planned. The join's keys still do while it runs.
A model whose source joins twins now reads each side's own value. If it was given the other side's before, it trains on to other bits than it would have.

**Second look.** Each user of the inference was read, and twins were run through joins, set operations, distinct aggregates and subqueries; three tables joined on doubles still get hash joins. The fix held, but [two more rules](equal-values-were-merged-before-a-condition.md) and [a third](row-of-sums-tested-its-conditions-once.md) merged twins.
A job of an older release whose rows this changes [fails its check](job-across-an-upgrade-mixes-mended-rows.md), by reading.
