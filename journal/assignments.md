# Values that do not fit

**The problem.** `UPDATE u SET v = 'toolong'` stored `'to'` in a `varchar(2)`, and so did `MERGE`, where `INSERT` refuses. Reading Trino's planner showed two cousins. A view
casts to the types that it was created with, so after its table was replaced it cut texts and rounded numbers. And any write made a large `DOUBLE` infinite in a `REAL` column.

| Option | Verdict |
|---|---|
| Check in the connector's writer | Too late: it is given the value after the cast |
| Refuse the statement when the types might not fit | `SET code = upper(name)` could never be written, though `INSERT` allows it |
| Guard every narrowing cast in the plan | A cast that the user wrote must still cut, and in a plan the two look alike |
| **Mark the user's expression before analysis, and guard the cast outside the mark** | Built. The mark is `ROW(x)[1]`, which needs no new function and which the optimizer removes |

A view's casts cannot be marked that way, so we compare its types with its query's after analysis, and refuse a view that could lose a value. Rounding to a column's scale or
precision stays, as in the standard and PostgreSQL: otherwise `SET price = price * 1.1` would fail.

Our first version passed every test with constants and failed on every column, because constants are folded before Trino checks that each cast has the right kind.
