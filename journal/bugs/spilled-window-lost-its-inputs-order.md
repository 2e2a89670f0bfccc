# A window that spilled lost its input's order

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D310)
- **Test:** `SpilledWindowsTest`, `SpillMendsTest.aMergeTakesTiedRowsRunByRun`

**How it showed.** After a window without `ORDER BY` had spilled, a later `lag` was wrong in most of 700,000 rows, and a `GROUP BY` gave 400,000 groups for 700.

**Cause.** The planner lets an input's order pass through a window that needs no sort. A window that has spilled merges its files by its own keys only, and the merge took tied rows in any order.

**Fix.** The merge takes tied rows file by file, which gives back the order in which they came (`SpillMends.mergeStably`). [What else the planner assumes](../order-across-spills.md) was checked too. Both tests were seen to fail without the mend.

**Cost.** One small object for each row that is merged, also in a distributed sort. We have not timed it.
