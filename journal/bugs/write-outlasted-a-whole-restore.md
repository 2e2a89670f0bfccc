# A write that outlasted a whole restore spoiled the restored table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `RestoreRulesTest.neitherTheHistoryNorAWriteOfADroppedTableJoinsARestoredOneOfItsId`

**How it showed.** An `INSERT` of 5,000,000,000 into a widened column was still running when its table was dropped, and a backup from before the widening was restored. It was confirmed, and the table then failed with "integer overflow".

**Cause.** A commit knows its table by the id and the version that defined it. A whole restore brings both back, with an earlier definition, and a commit takes it that definitions only widen.

**Fix.** A restore stamps each table with its lease's number, and a commit compares that too. Ending all other leases would have missed the statements that have none. The test was seen to fail with the fix taken out.
