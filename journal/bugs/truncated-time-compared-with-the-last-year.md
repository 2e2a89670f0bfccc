# date_trunc compared with a constant in the last year of its type gave a wrong answer, or failed

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `date_trunc('year', ts) <= TIMESTAMP '294247-01-02 00:00:00'` was false for every row, and the like with `DATE '5881580-07-11'` failed with an internal error. Both were seen by hand before the fix. It is a cousin of [a year compared with a large number](year-compared-with-a-large-number-failed.md).

**Cause.** A rule turns the comparison into one with the end of the constant's year, which lies beyond the type.

**Fix.** With so far a constant the comparison stays as written. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The last year was run with five precisions, and was right. The first year still failed: `date_trunc('year', d) >= DATE '-5877641-06-24'` gave an internal error, and the like with `TIMESTAMP '-290308-12-25 00:00:00'` gave "long overflow". No answer was wrong. That was [a bug of its own](truncated-time-compared-with-the-first-year-fails.md).
