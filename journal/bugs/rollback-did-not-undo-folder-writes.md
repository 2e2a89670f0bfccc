# ROLLBACK was confirmed though DROP TABLE had already deleted a folder of Parquet

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Reproduction:** E5, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`

**How it showed.** Inside `START TRANSACTION`, `DROP TABLE` and `CREATE TABLE AS` took effect at once.

**Cause.** Hive's connector says that it takes writes inside a transaction, and Weft's own writer acts at once.

**Fix.** The connector is set to take writes only outside a transaction, as Weft's tables and Iceberg do. Without the fixes that test already fails at an earlier statement of its list, so only the reproduction was seen to fail for this case alone.

**Cost.** A client with auto-commit off gets an error for such a write.

**Second look.** Read against its cousins, and its test was run again; nothing was found.
