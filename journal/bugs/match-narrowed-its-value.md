# `MATCH` cut or rounded its value

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D304)
- **Test:** the script `answers/rules.sql`

**How it showed.** `ROW('DENMARK')` matched a `varchar(2)` `'DE'`, and 1.4 matched 1. A large `BIGINT` failed against integers.

**Cause.** Trino cast the value to the types of the subquery's columns.

**Fix.** Those columns are first widened to the types that the analyzer found for both sides. The test's statement failed on bcc05fe3.
