# Errors told a user without rights a table's versions and columns

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G310)
- **Test:** `PlantedSecretTest.errorsDescribeNothingThatIsClosed`. It failed without the fix.

**How it showed.** `FOR VERSION AS OF 99` gave the range of versions, and `UPDATE` and `RENAME COLUMN` told which columns exist. A broken view named its tables.

**Cause.** Trino looks those up before it asks for any right.

**Fix.** The connector itself [describes nothing that the user may not see](../four-kinds-of-hole.md#errors), whichever statement asks. Attached catalogs refuse every look-up.

**Cost.** One more check of rights for each table in a statement; it was not measured.
