# Under an outer `LIMIT`, a subquery's `ORDER BY ... LIMIT` took the first rows of each file

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/joins`

**How it showed.** With a `LEFT JOIN` or a `UNION ALL` and a `LIMIT` above it, the five greatest of 800,000 ids began at 199,999.

**Cause.** The outer limit is pushed down as a partial one. Merged with the subquery's, it made that partial too, and nothing gathered the parts.

**Fix.** A partial limit is merged with no sort.
