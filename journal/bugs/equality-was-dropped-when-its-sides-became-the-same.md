# A join's condition was dropped when another made its two sides the same

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a comparison with DuckDB
- **Reproduction:** none
- **Test:** the script `answers/equalities.sql`

**How it showed.** The comparison with DuckDB found it, with the seed 2100016. `ON l.a = r.b AND (r.a, r.b) = (r.a, l.a)` joined a row whose `r.a` was NULL.

**Cause.** Trino collects the equalities of a condition into sets of equal expressions, and writes the condition anew from those. Two sides that differ only in equal columns become one member, and no comparison is left to be unknown.

**Fix.** An equality of two computed values stays as it is written if they share a column, or if their type can hold a NULL or a NaN. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Nothing is concluded from such an equality about the other side of a join.

**Second look.** By reading, an equality that is left out of the inference is kept by each of its users, and still becomes a join's key. No other pair of sides was found that can become one and be unknown.
