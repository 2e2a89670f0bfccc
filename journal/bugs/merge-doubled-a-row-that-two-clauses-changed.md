# A MERGE doubled a row that two source rows reached through different clauses

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on a84f818c
- **Reproduction:** none
- **Test:** the script `tables/changes.sql`, `AttachedCatalogsTest.aMergeChangesARowOfAnIcebergTableOnceAtMost`

**How it showed.** Two source rows with one key, which two `WHEN MATCHED` clauses took, left that key in the table twice. With an update and a delete, the deleted row stayed. The other way round, a row that two source rows matched and no clause changed failed the statement.
These were seen in single statements on a stored table; the tests were not run without the fix.

**Cause.** Trino looks for a repeated match among the pairs of a row and a clause's number, and counts "no clause" as one of those. Our connector took the second deletion of a row in silence.

**Fix.** The plan looks among all changes of a matched row, and passes over source rows to which no clause applies, so the cure also holds for attached tables. It is listed in [the mended faults](../../sql/trino/README.md#mended-faults).
`ChangeSink` also refuses to change a row twice, which no statement is known to reach any more.

**Cost.** Such a `MERGE` now fails and changes nothing. Rows that one has doubled stay, and a `GROUP BY` of the key finds them.

**Second look.** About 500 random statements, most of them merges, agreed with a model on three nodes, on plain, partitioned and bucketed tables and on Iceberg tables of formats 2 and 3. Merges of 800,000 source rows failed for one doubly changed row and were right without it, also with NOT NULL columns. No node was killed meanwhile.
