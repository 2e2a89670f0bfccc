# Rows that a view hides

**Problem.** The documents recommend views for hiding rows, and a tester who could read only a view read a hidden salary in three ways: a condition
that calls `fail` was pushed below the view's join, `SHOW STATS` printed the table's maximum, and `EXPLAIN ANALYZE` counted the rows that matched. Trino
inlines a view and then optimizes freely, so closing the one session property that the tester used would have left every other rule to be tried.

**Options.** These were weighed by reading Trino's rules, and only the last was built.

| Option | Why not |
|---|---|
| Refuse `allow_unsafe_pushdown` | A view's filter and the reader's are merged into one, whose terms run in any order. Trino's test for "cannot fail" also passes every lambda |
| Put `LIMIT` with a huge count on the view | It is removed when the view has a bounded size, merged with other limits, and gathers all rows on one node |
| Wrap each column in a function that claims to be random | A rule inlines projections into filters without asking that, and estimates are lost |
| **A kind of plan node that no rule knows** | Chosen. Rules match on the kind of node, so all of them, and those of future versions, stop at it |

`TableGuard` marks a view that runs with another user's rights, `ViewBarriers` puts a `BarrierNode` on it, and the node is removed once the plan is final, so
it costs nothing at run time. Conditions on a short list (`Leakproof`) are moved across by our own code, as PostgreSQL does for its security barriers.
A visitor that does not know the node throws, so a surprise in a new Trino fails a query and leaks nothing.

Plans, estimates and counts cannot be cleaned reliably, so `RestrictedQueries` withholds them whole. A reader who may read all the view's tables gets no barrier.

**What remains.** A pushed comparison skips files, so the time of a query can tell whether a hidden row might match. Pushing nothing would end that, and would
make every lookup through a view read its whole table. `HiddenRowsTest` tries 14 kinds of query on 7 kinds of view.
