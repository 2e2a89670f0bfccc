# A field named like "price (eur)" made a Parquet table unreadable, and an Iceberg copy report a failure after making its table

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E30, which holds now
- **Test:** `OtherPeoplesFilesTest.aFieldWithSignsInItsNameIsKeptOrRefusedBeforeAnythingIsWritten`

**How it showed.** The Parquet copy was confirmed, but scans on other nodes failed.

**Cause.** Hive sends types as text without quotes. The Iceberg connector built such a description after the commit.

**Fix.** Iceberg's first version is published without that description, so such names work. A folder of Parquet refuses them before writing, and when it describes another program's files. A new table with `$` in its name and a Parquet column that begins with `$` could be written but not read, and are refused too.

**Cost.** None.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
