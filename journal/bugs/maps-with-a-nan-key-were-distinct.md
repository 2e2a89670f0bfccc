# Equal maps with a NaN key were distinct

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, among the fixes that Trino has made since 483 (a691385f)
- **Test:** the script `answers/equalities.sql`

**How it showed.** `DISTINCT` kept both, and such a map was distinct from itself.

**Cause.** Their keys were paired by `=`.

**Fix.** They are paired by `IS NOT DISTINCT FROM`, but in an older version's `TRANSFORM`. The test's statements gave the wrong answer on bcc05fe3.
