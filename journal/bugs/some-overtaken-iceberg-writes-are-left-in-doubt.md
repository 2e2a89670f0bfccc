# An Iceberg write that a change of format or type overtakes can report an unknown outcome

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OvertakenPlansTest.anOvertakenDeletionOfAPartitionIsNotLeftInDoubt`, which is expected to fail, and `OvertakenPlansTest.anUpdateThatANewFormatOvertakesSaysThatItChangedNothing`

**How it showed.** An `UPDATE` beside a change to format 3 ended with `OUTCOME_UNKNOWN`. So did a `DELETE` of a partition beside a widening of its column, a replacement, or a new table of that name in a service. None had changed anything.

**Cause.** Each is an internal error within the commit, which counts as a doubt. The exceptions were not traced.

**What was tried.** `OvertakenWrites` reports a conflict if a change cannot be applied to a table that has another schema, format or identity. That mends the `UPDATE`, and the new table in a service. A `DELETE` of a partition whose column has changed still meets an internal error, in a place that was not traced.

**Until it is fixed.** Send `SETTLE WRITES` and look, as the error says.
