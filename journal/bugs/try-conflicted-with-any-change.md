# A change whose condition had `try` conflicted with any other

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M307)
- **Test:** `ConcurrentWritesTest.aConditionWithTryConflictsOnlyWithRowsThatItMatches`

**How it showed.** Beside a stream of corrections to one row, an `UPDATE ... WHERE try(...) = 5` of another never committed.

**Cause.** Only the deterministic parts of a condition are tried on a rival's rows, and Trino marks `try` as nondeterministic.

**Fix.** `TellConditions` judges the expression inside it. [Subqueries under `NOT` or `OR`](not-in-conflicts-with-any-change.md) are still open.

**Cost.** None.

**Seen to fail.** The test fails on bcc05fe3.
