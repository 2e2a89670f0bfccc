# A search for orphans through a catalog service deleted all files of a table that had just taken the name

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableThatTakesTheNameDuringASearchForOrphansKeepsItsFiles`

**How it showed.** While `remove_orphan_files` of `t` read the service's other tables, a client renamed `t` to `t_kept` and `t_next` to `t`. The procedure deleted every file of the new `t` that was over seven days old.

**Cause.** It came with [the fix that narrows the search](catalog-service-deletes-foreign-files.md). `ServedTables` loaded the table again by its name, and listed that one's folder, whichever folder the connector had asked for. The connector compared those files with the ones that the first table names.

**Fix.** The listing fails with `TRANSACTION_CONFLICT` unless the two folders are the same. Two tables in one folder were already refused.

**Cost.** None.

**Second look.** The first case now fails with a conflict, and both tables keep their rows. The search still runs on tables whose location ends in a slash, holds a space or begins with `s3a://`.
