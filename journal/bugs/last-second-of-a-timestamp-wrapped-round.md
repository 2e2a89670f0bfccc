# The last second of the year 294247 wrapped round to the year -290308

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** running [the examples that Trino's tests have gained since 483](../upstream-fixes.md#by-their-tests)
- **Test:** the scripts `answers/far-times.sql` and `answers/casts.sql`

**How it showed.** So it did in a literal, in a text with over six digits, and when such digits were rounded up. In any year, rounding such digits up to a whole millisecond failed inside if the timestamp also gained a zone.

**Cause.** [The earlier cure](far-times-wrapped-round.md) checked the seconds, and not the fraction that is added to them. The cast with a zone forgot its carry.

**Fix.** The first three fail, and the last carries. The scripts fail on bcc05fe3.
