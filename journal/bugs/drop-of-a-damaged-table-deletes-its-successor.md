# Through a Hive metastore or Glue, dropping a table that had lost all its versions deleted a later table in the same folder

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableThatHasLostItsVersionsSparesALaterOneInItsFolder`

**How it showed.** It was found by reading. With a stand-in for Glue whose table names a version that is gone, `DROP TABLE` deleted all files of the table that had been made in that folder since.

**Cause.** The connector drops a damaged table by its folder. [The guard for that](catalog-service-deletes-foreign-files.md) takes a folder to be shared only if it holds versions of two tables, and here it held those of one.

**Fix.** A damaged table cannot say which files are its own, so `ServedTables` only has the service forget it. That holds for `DROP SCHEMA ... CASCADE` too. The earlier test asked only which files a folder's listing chooses; this one runs the statement. Two cousins were [a copied table](copy-in-a-catalog-service-destroyed-its-original.md) and [expired snapshots](expired-snapshots-took-other-tables-files.md). No Hive metastore was run.

**Cost.** Whatever files a damaged table still has stay, and must be deleted by hand.

**Second look.** By reading, both kinds of drop reach the same branch, which touches no file. Nothing was found.
