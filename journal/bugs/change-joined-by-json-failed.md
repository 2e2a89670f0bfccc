# A change that was joined by a `JSON` column failed with an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (C301)
- **Test:** `ScriptsTest`, script `tables/changes`

**How it showed.** Every such `MERGE`, `UPDATE` or `DELETE` failed, and changed nothing. 45dc9e81 ran them.

**Cause.** A change's scan waits for its join's keys, and Trino then asks their domain for its ranges. A type with equality but no order has none.

**Fix.** `PlanMends.canFilterByKeys` refuses every type that is not orderable.

**Cost.** Such a join's keys do not narrow the change's conflicts.

**Seen to fail.** The same statements failed on bcc05fe3 for the tester. The script itself was not run without the fix.

**Seen to fail.** A second tester ran the script against bcc05fe3, where each of its three changes by `JSON` ended in "Internal error".
