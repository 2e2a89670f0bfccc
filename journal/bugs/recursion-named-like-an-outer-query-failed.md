# A recursion that was named like an outer `WITH` query failed inside

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, among the fixes that Trino has made since 483 (622b6962)
- **Test:** the script `answers/rules.sql`

**How it showed.** The error was "No value present".

**Cause.** The analyzer took the name in the step for the outer query, and the planner for the recursion.

**Fix.** The analyzer looks for the recursion first. The test's statement failed on bcc05fe3.
