# In a filter, CASE NULL WHEN IS DISTINCT FROM x took no branch

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** Such a `WHERE` passed no row. It was found by reading the rule, and seen by hand before the fix.

**Cause.** The rule takes a NULL operand to match nothing.

**Fix.** The rule skips such a `CASE`. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The cure was only read; it switches the rule off for that case and nothing else.
