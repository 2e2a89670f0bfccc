# A filtered count of one row was always 1

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D303)
- **Test:** the script `answers/rules.sql`

**How it showed.** `count(*) FILTER (WHERE total > 100)` over a global aggregate gave 1 for 0, once the aggregate beside it had been pruned.

**Cause.** Trino's rule for a lone `count(*)` of one row looked at neither its filter nor its mask.

**Fix.** The rule skips a count that has either. The test's statements gave the wrong answer on bcc05fe3.
