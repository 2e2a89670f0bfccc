# `CREATE OR REPLACE` through a catalog service undid the writes that were confirmed while it ran

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aReplacementThroughARestServiceDoesNotUndoAWriteThatOvertookIt`, `OtherPeoplesFilesTest.norDoesOneThroughGlue`

**How it showed.** While `CREATE OR REPLACE TABLE t AS SELECT * FROM t` ran through a REST catalog, another client's `INSERT` or `DELETE` was confirmed, and then the replacement was too. The inserted row was gone, or the deleted one was back. The second test showed the same through Glue.

**Cause.** Iceberg sends a REST catalog no condition on the current snapshot when it replaces a table, and builds on a version that it loads later than the one which the statement reads. Trino sends Glue no version of its entry with a replacement, so that update has no condition at all.

**Fix.** `ReplacementMends` gives a replacement the conditions of any other commit, and refuses to begin it on other rows or columns than the statement reads. For Glue it looks the entry up, checks that it names the version which was read, and has the update depend on that entry. By reading, a Hive metastore always checked this. The tests use stand-ins; the case that first showed it was run again on Iceberg's own handlers for REST, but nothing was run on Amazon's Glue.

**Cost.** Availability. A replacement that is overtaken fails even if it has not read the table, as it does in a folder. Through Glue it makes one more request.

**Second look.** On Iceberg's own handlers for REST, three kinds of replacement, one of them empty, were each overtaken by nine kinds of change. All 27 failed and left the other's change, though those overtaken by a drop or a renaming said `OUTCOME_UNKNOWN`. Glue was judged only by reading.
