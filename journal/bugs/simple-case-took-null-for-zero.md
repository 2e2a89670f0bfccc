# CASE a WHEN ... took a NULL for zero if the value after WHEN had a condition of its own

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a comparison with DuckDB
- **Reproduction:** none
- **Test:** the script `answers/lambdas.sql`, `DifferentialTest`

**How it showed.** The comparison with DuckDB found it three times in 10,000 statements, once in an `UPDATE` that stored a wrong value. `CASE a WHEN IF(f, b, c) THEN ...` took the branch where `a` was NULL and the value was 0.

**Cause.** The compiled code keeps whether the operand is NULL only in the flag that all expressions share, and a condition inside the branch clears it.

**Fix.** A simple `CASE` is compiled as a searched one over a name for its operand, which has a flag of its own. The script's query was seen to go wrong by hand before the fix. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None that was noticed.

**Second look.** It was run nested, with `BETWEEN` and `IN` after `WHEN`, with 900 branches, in a routine and in `TRANSFORM`. All were right, and none that the unfixed build accepted is refused.
