# An Iceberg write that a change of format, type or history overtook reported an unknown outcome

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OvertakenPlansTest.anOvertakenDeletionOfAPartitionIsNotLeftInDoubt`, `OvertakenPlansTest.aWriteThatMeetsTheSameColumnsButOtherFilesSaysThatItChangedNothing`, `OvertakenPlansTest.anUpdateThatANewFormatOvertakesSaysThatItChangedNothing`

**How it showed.** An `UPDATE` beside a change to format 3 ended with `OUTCOME_UNKNOWN`. So did a `DELETE` of a partition beside a widening of its column, a replacement, or a new table of that name in a service. An independent test of clients added a `DELETE`, `UPDATE` or `MERGE` beside a rollback or an expiry. None had changed anything.

**Cause.** Each is an internal error within the commit, which counts as a doubt. A deletion keeps the partitionings that it began with, and meets a null for a manifest of a newer one. So a mere change of partitioning did it too.

**Fix.** `OvertakenWrites` reports a conflict if a change cannot be applied to a table that has another schema, format, identity, partitioning or snapshot. It covers only steps that commit nothing, and a request without an answer still leaves a doubt.
Our first version compared only the first three, and missed the null.

**Cost.** A fault of the library's own in such a step passes for a conflict if the table has changed meanwhile. It shows as itself when the statement runs again.

**Second look.** None yet.
