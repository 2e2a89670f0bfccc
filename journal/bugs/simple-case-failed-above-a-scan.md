# CASE a WHEN b, with a column after WHEN, failed with an internal error right above a scan

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a comparison with DuckDB
- **Reproduction:** none
- **Test:** the script `answers/lambdas.sql`, `DifferentialTest`

**How it showed.** The comparison with DuckDB found it in its first 2,400 statements: `SELECT CASE a WHEN b THEN ... END FROM t` failed with "Invalid node".

**Cause.** When a projection is pushed into a scan, the columns get new names. Trino's search for their uses does not look at what a lambda captures, and a simple `CASE` compares through a lambda.

**Fix.** For an expression that captures or names values, we list the uses of the columns ourselves. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Parts of such an expression are not pushed into an attached table.

**Second look.** Simple `CASE`s with columns, `TRY` and lambdas after `WHEN` were run above a scan and in a join's condition, and were right.
