# A reader got no rows and no error while a folder of Parquet was dropped and written again

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E10, which holds now
- **Test:** `OtherPeoplesFilesTest.aReaderSeesTheTableThatItPlannedWithOrAnError`

**How it showed.** A few of many counts gave 0 for a table that never had fewer than 5,000 rows.

**Cause.** The files were listed anew after planning, and a folder without a manifest counted as empty.

**Fix.** `Listings` lists a table once for a transaction, and planning, partitions and the scan all use that list. A restart after a worker's death stays in the transaction, and so uses it too. A file that is gone by then is an error. The test keeps a transaction open across the drop.

**Cost.** The gateway holds the list until the transaction ends.

**Second look.** `Listings` was read for a way to a second listing within one statement, and none was found. A manifest that changes during the listing gives an error or no table.
