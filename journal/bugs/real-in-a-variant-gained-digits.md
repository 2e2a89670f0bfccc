# A `REAL` in a `VARIANT` gained digits

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, among the fixes that Trino has made since 483 (cfceee1b)
- **Test:** the script `answers/casts.sql`

**How it showed.** 0.1 came out as `1.0000000149011612E-1` in a text, and likewise in a decimal.

**Cause.** It was widened to a double first.

**Fix.** It has the digits of a `REAL`, but in an older version's `TRANSFORM`. The test's statements gave the wrong answer on bcc05fe3.
