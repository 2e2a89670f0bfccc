# An id that only two joins make busy is missing from a job's counts

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** the developer who mended [the busy id of one join](busy-id-of-a-join-was-left-out.md)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.anIdThatTwoJoinsMultiplyIsCounted`
- **Known issue:** In a source of millions of rows, an id that only two joins together, or a join without equal keys, give very many rows is missing from the counts of short jobs, so a bad night may be published. Store the join as a table.

**How it showed.** Three tables of 2.4 million ids were joined. A new id with a NULL label got 900 rows in two of them, and so 810,000 in the source. A job of 50 iterations counted 2,415,648 of the 3,210,000 rows, and was published.
With the same rows in one table, it was withheld for 25.2% of NULL labels. The join without equal keys was not run.

**Cause.** [Each table's keys are counted alone](../busy-ids.md#what-is-left), and none of them is busy.

**What was tried.** Nothing yet. Multiplying the tables' surpluses in each bin would raise the suspicion for two joins.
