# A row pattern got an internal error if it shared an expression with its window

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second reader's trials of moving frames
- **Test:** the script `answers/windows.sql`

**How it showed.** A window with `ROWS BETWEEN CURRENT ROW AND 3 FOLLOWING` and `DEFINE a AS x > 3` failed with "Cannot invoke Integer.intValue()", in the release too. With a 4 in either place it ran.
So did any constant or expression that `DEFINE` or `MEASURES` shared with the window's order or a function's arguments. `x > ALL (SELECT ...)` failed alike in every pattern.

**Cause.** Trino's planner puts a column that it has already computed in the place of an equal expression. But a pattern's expression sees only the inputs that the analyzer listed for it.

**Fix.** `PatternMends` hides such columns from all parts but those inputs. Listing the column as one more input would have read the wrong row under `PREV`. `ALL`, `ANY`, `MATCH` and `UNIQUE` are refused in plain words, except in an aggregate's argument, where they worked.

**Cost.** None.
