# A timestamp that gained a zone was rounded twice

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D305)
- **Test:** the script `answers/casts.sql`

**How it showed.** `23:59:59.4996` was stored in a `TIMESTAMP(0) WITH TIME ZONE` as the next day.

**Cause.** Trino's cast rounded to milliseconds, and then to the target's digits.

**Fix.** It rounds once. An older version's `TRANSFORM` still rounds as it did, and `ChangedResults` knows the cast. The test's statements gave the wrong answer on bcc05fe3.
