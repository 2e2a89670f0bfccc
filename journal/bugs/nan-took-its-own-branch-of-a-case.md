# A constant NaN took the branch for NaN in a simple CASE

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/lists.sql`

**How it showed.** `CASE nan() WHEN nan() THEN 1 WHEN b THEN 2 ELSE 0 END` was 1, although NaN equals nothing. It was found by reading the rule.

**Cause.** The rule takes a branch that names the operand for certain to match.

**Fix.** It skips a `CASE` of a type whose values need not equal themselves. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** `CASE d WHEN d` was run in a view, an `UPDATE` and a `DELETE` from an Iceberg table, and was right.
