# Two different subqueries were taken for one

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/lookalikes.sql`

**How it showed.** `SELECT (SELECT count(*) FROM t JOIN u USING (a)), (SELECT count(*) FROM t JOIN u USING (b))` gave the first count twice. So did subqueries that differ only in `WHERE` for `HAVING`, in `RECURSIVE`, or in a row pattern's anchor or bounds. Beside `0e0`, `-0e0` lost its sign. A subquery with `CORRESPONDING` could fail.

**Cause.** Trino computes an expression once if a query has it twice, and its comparison of two expressions overlooks those parts.

**Fix.** They are compared too. The comparison of each kind of node in Trino's expressions and queries was read for more such parts. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Each kind of node was searched for fields that its comparison leaves out, and about forty pairs of look-alikes were run. [Two more](named-window-was-taken-for-a-partition.md) got through.
