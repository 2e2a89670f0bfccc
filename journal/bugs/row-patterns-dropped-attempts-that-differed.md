# Row patterns missed matches with `PREV(CLASSIFIER())` or `FIRST(x, n)`

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D306)
- **Test:** the script `answers/windows.sql`

**How it showed.** `(A | B) C` with `C AS PREV(CLASSIFIER()) = 'B'` found nothing. Nor did `PREV` and `NEXT` around `FIRST(CLASSIFIER(...))`, which we tried as cousins.

**Cause.** The matcher drops one of two attempts that no later definition could tell apart. Its list of what to compare lacked the last rows' labels, and how many rows of a kind there are before the n-th.

**Fix.** Both are compared (`PatternMends.tellAttemptsApart`). For `FIRST` only the count is, since the places of the first n rows would multiply the attempts. The test's statements gave the wrong answer on bcc05fe3.

**Cost.** `PREV(CLASSIFIER(), n)` keeps an attempt for each way to label the last n rows, where it kept one for the n - 1 before the last.
