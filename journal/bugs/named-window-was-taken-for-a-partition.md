# A named window was taken for a partition by the column of that name

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/lookalikes.sql`

**How it showed.** Two subqueries that differed only in `OVER (w)` for `OVER (PARTITION BY w)` both gave the first one's result. A cast to `row(a integer)` beside one to `row("A" integer)` got the other's name, which its JSON showed. Both were seen in single statements; the script was not run without the fix.

**Cause.** The comparison that [took different subqueries for one](different-subqueries-were-taken-for-one.md) sees only a list of a window's parts, in which a name stands for either. And it takes a field's name without quotes for capitals, whereas the type has it in small letters.

**Fix.** Both are compared too. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Both cases were run again, and a grouping by the same row type in other letters is still allowed.
