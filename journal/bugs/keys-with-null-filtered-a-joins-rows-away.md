# A join's keys filtered its rows away if they held NULL or NaN

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/joins`

**How it showed.** `a.k = b.k AND a.x IS NOT DISTINCT FROM b.x` gave no row of 1,000 when all of `b.x` was NULL. `<` of arrays gave none when one held NaN.

**Cause.** The keys of one side filter the other's scan. A key without values emptied all the filters, and a range could end in a value that nothing is less than.

**Fix.** A key that has only NULLs filters no scan, and leaves the other keys their filters. Nor do arrays, maps and rows, or `NUMBER`s under `IS NOT DISTINCT FROM`.

**Cost.** Such joins read all of their larger side.
