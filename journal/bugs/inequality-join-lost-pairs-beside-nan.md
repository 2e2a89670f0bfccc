# A join by an inequality lost pairs beside NaN

- **Area:** SQL
- **Class:** WRONG
- **State:** fixed
- **Found by:** the seeded test of `NEAREST`, whose oracle was wrong with seed 4
- **Reproduction:** none
- **Test:** the script `answers/joins.sql`

**How it showed.** `l LEFT JOIN r ON l.k = r.k AND l.x < r.x` did not pair 1 with 2, where the key's right rows were 0, 0, 2 and three NaNs. Without the fix, the script's five counts are 3, 7, 3, 3 and 3 in place of 7, 9, 4, 7 and 7.

**Cause.** Trino sorts a key's right rows by the compared column, and looks for the first that passes by binary search. NaN is sorted last and passes nothing, so a search that met one went on to its right. That was so for `DOUBLE`, `REAL`, `NUMBER` and arrays of doubles.

**Fix.** `RangeSearch` lets NaN pass the search's lower bounds, and ends the run before the first NaN. The join's own condition is as it was.

**Cost.** Two more comparisons for each step of the search. A join that compares `NUMBER`s, or arrays or rows that can hold NaN, now tests all rows of the key.
