# A model over a view told how many rows the view hides

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `RightsTest.aModelOverAViewDoesNotCountTheRowsThatItHides`

**How it showed.** A user who could read 500 of a table's 7,321 rows found the 7,321 in his model's export, and saw the rows in `EXPLAIN TRAIN` grow with an insert of hidden ones.

**Cause.** The encoding records how many rows the stored tables had, to guess the source's size later. It was exported whole, and the guess was shown to all who may run the query.

**Fix.** An export has 0 there, which no import reads. `EXPLAIN TRAIN` shows rows, scans and passes only to a user who may read all the tables and views under the source. The test fails on the code before the fix.

**Cost.** Other users cannot explain a number of epochs. The real time of a run still depends on the hidden rows, and `source_snapshots` still has the hidden table's name and version.

**Second look.** The count is gone from the export and from the rows of EXPLAIN TRAIN, and users who may read the tables can still explain epochs. But expected_seconds has no noise: by comparing it with that of a model over his own copy of the 500 visible rows, a user worked out exactly that the hidden tables had 7,321 and 9,876 rows. That [is fixed](expected-time-counted-the-hidden-rows-of-a-view.md).
