# One id with many readings failed the jobs of a source that groups them

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of [drawing before the join](../drawing-before-the-join.md), before its release
- **Reproduction:** none
- **Test:** `StagedSourcesTest.anIdWithManyReadingsIsNotSharedOnceTheyAreGrouped`

**How it showed.** A source was `GROUP BY id` over readings. Once one id had 1.6% of them, `TRAIN` said that many rows share a few ids, though each had one row.

**Cause.** The check counts the rows of the table that is drawn from, before they are grouped. In a join, the readings could also be chosen for that table, if their columns had fewer bytes.

**Fix.** Rows are not counted where the source groups them by a single key, or keeps the first few of each. Of two tables that serve equally, the one with fewer rows is drawn from.

**Cost.** A grouping by the id and further columns is still checked by its table's rows.
