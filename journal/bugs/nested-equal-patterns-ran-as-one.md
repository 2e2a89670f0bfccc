# Two equal, nested `MATCH_RECOGNIZE`s ran as one

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D307)
- **Test:** the script `answers/windows.sql`

**How it showed.** A pattern that keeps every other row, applied twice, kept every other row and not every fourth.

**Cause.** Trino merges two equal patterns, which is right only if the first gives each of its rows once.

**Fix.** Only the patterns of windows are merged. The test's statements gave the wrong answer on bcc05fe3.
