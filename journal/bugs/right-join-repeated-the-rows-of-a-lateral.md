# A right or full join with a LATERAL, an UNNEST or a JSON_TABLE repeated or lost rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/joins.sql`

**How it showed.** `t RIGHT JOIN LATERAL (VALUES 1, 7) u(x) ON a = x` gave each right row once for every row of `t`, with NULLs where they did not match. With an empty left side, such a join gave no rows at all, also with `ON true`.

**Cause.** Trino plans these joins by pairing each left row with the right side's rows, which cannot show whether a right row has any match.

**Fix.** In a right or full join the right side may not use the left row, so it is planned as a plain join. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Right and full joins were run with subqueries on either side of `ON`, under a grouping, in parentheses, with a sample, and inside a correlated subquery. Each was right or refused, and a right side that uses the left row is refused. `JOIN LATERAL ... USING`, which Trino does not support, is refused with an internal error in any kind of join.
