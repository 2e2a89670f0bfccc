# An Iceberg write that a change of format or type overtakes can report an unknown outcome

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OvertakenPlansTest.anUpdateThatANewFormatOvertakesSaysThatItChangedNothing`

**How it showed.** An `UPDATE` beside a change to format 3 ended with `OUTCOME_UNKNOWN`. So did a `DELETE` of a partition beside a widening of its column, a replacement, or a new table of that name in a service. None had changed anything.

**Cause.** Each is an internal error within the commit, which counts as a doubt. The exceptions were not traced.

**What was tried.** Nothing yet.

**Until it is fixed.** Send `SETTLE WRITES` and look, as the error says.
