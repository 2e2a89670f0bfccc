# A second use made a valid subquery unsupported

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O5)
- **Reproduction:** O5
- **Test:** `UsedTwiceTest.aSharedAggregateStillHasOneRow`

**How it showed.** `(SELECT weight - kg FROM usual)` was refused if the statement used `usual` twice.

**Cause.** Trino's rules for such a subquery look for an aggregate, and found the shared result.

**Fix.** A shared result has the cardinality of its source. That alone did not help. A rule now also computes the projection above a join with the shared rows.

**Cost.** None.
