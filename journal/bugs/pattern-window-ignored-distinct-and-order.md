# Over a window with a pattern, aggregates ignored `DISTINCT` and `ORDER BY`

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D302)
- **Test:** the script `answers/windows.sql`

**How it showed.** `sum(DISTINCT x)` counted repeats, and `array_agg`, `listagg` and `min_by` went by the window's order.

**Cause.** Trino plans such a call without either clause, and its operator for patterns has no place for them.

**Fix.** Both are refused, as they are in `MEASURES`, and the error says what to write. The test's statements gave the wrong answer on bcc05fe3.

**Cost.** `listagg`, which always has an order, cannot be used over such a window.
