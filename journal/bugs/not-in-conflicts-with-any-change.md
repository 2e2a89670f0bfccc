# A change whose condition has `NOT IN (subquery)`, or a subquery under `OR`, conflicts with any other

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of bcc05fe3 (M307)
- **Test:** `ConcurrentWritesTest.soDoesOneWithNotIn`

**How it showed.** Such an `UPDATE` of one row failed whenever another row of its table was changed while it ran. Nothing is lost or wrong.

**Cause.** A rival's rows are tried against the filter directly above the scan, and against a join's keys. These conditions lie above a semi-join, whose set of values never reaches the gateway.

**What was tried.** Nothing was built. The set could come as a dynamic filter that filters no scan, but would have to be exact, where a dynamic filter may be wider.

**Until it is fixed.** Add a plain condition that narrows the rows, or put their keys into a table and use `IN`.
