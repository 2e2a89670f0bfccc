# Folding the deletions of a table with wide rows ended the node

- **Area:** sql
- **Class:** CRASH
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (I302)
- **Test:** `SinksTest.aMergeWaitsForTheMemoryOfItsRows`

**How it showed.** Seconds after a `DELETE` in a table with rows of 45 MB, the heap was full. A restarted node could end again.

**Cause.** Merges counted no memory, and several ran at once. Only joins left wide rows alone, and folds did not.

**Fix.** Each step books memory for the widest row that its files can hold, and asks the heap before it reads or writes a wide one. It makes fewer copies of such a row. See [the design](../memory-of-upkeep.md).

**Cost.** Steps with wide rows, or with row groups that compress very well, run one at a time on a small heap. If the heap has no room, the step fails and is tried later, and `optimize` says why.

**Seen to fail.** The test fails with the fix taken out.
