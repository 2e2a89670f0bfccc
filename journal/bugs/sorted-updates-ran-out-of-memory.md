# Several `UPDATE`s of sorted tables failed for memory

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (I303)
- **Test:** `SortedRunsTest.theChangesOfANodeShareOneAllowanceAndGiveItBack`

**How it showed.** Of six `UPDATE`s of a million rows at once, three failed if their tables had `sorted_by`.

**Cause.** Each writer of a change held up to 24 MB of rows to sort, outside the allowance that a node's writers share.

**Fix.** `SortedRuns` counts them in `WriterMemory`, and writes its run once that is crowded.

**Cost.** Under many writers, a change's new rows are sorted in shorter runs. The engine still does not count this memory for the query.

**Seen to fail.** The test fails with the fix taken out.
