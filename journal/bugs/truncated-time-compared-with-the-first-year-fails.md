# Comparing a truncated time with a constant in its type's first year fails

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `FarDatesTest.theYearOfATimestampIsAfterTheFirstThatItsTypeCanHold`
- **Known issue:** Comparing `date_trunc` with a constant in the very first year of its type, such as `TIMESTAMP '-290308-12-25 00:00:00'`, fails with an internal error. Use a nearer bound.

**How it showed.** `date_trunc('year', at) >= TIMESTAMP '-290308-12-25 00:00:00'` fails with "long overflow", and the like with `DATE '-5877641-06-24'` with another error.
It was met while trying to break the fix for [the last year](truncated-time-compared-with-the-last-year.md).

**Cause.** Not traced. The same rule probably truncates the constant, and the start of its year lies before the type's least value.

**Fix.** None has been tried.

**Cost.** None.
