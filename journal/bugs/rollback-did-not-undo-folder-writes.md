# ROLLBACK was confirmed though DROP TABLE had already deleted a folder of Parquet

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E5, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`

**How it showed.** Inside `START TRANSACTION`, `DROP TABLE` and `CREATE TABLE AS` took effect at once.

**Cause.** Hive's connector says that it takes writes inside a transaction, and Weft's own writer acts at once.

**Fix.** The connector is set to take writes only outside a transaction, as Weft's tables and Iceberg do. With only that setting taken out, the test fails at its first write in a transaction.

**Cost.** A client with auto-commit off gets an error for such a write.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
