# An infinite `REAL` was not found in a list of doubles

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** comparing the rows of random conditions with the values that the conditions have in a `SELECT` list
- **Reproduction:** none
- **Test:** `ScriptsTest`, with the script casts

**How it showed.** `WHERE size IN (infinity(), 1e0)` left out the rows whose `REAL` was infinite.

**Cause.** To narrow a scan, Trino rounds a constant down to its column's type. For `REAL` that stops at the largest finite number, which equals no infinity.

**Fix.** An infinity stays one, and a constant that is not finite narrows no scan through a cast.

**Cousins.** A join's keys are rounded in the same way, so a join of a `REAL` with a `DOUBLE` found 1 of its 601 rows. Eleven other pairs of types joined rightly. [The short path](../short-path.md#what-trying-it-found) had two more.
