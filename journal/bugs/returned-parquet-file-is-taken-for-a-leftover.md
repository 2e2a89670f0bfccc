# A Parquet file that is put back into the folder that Weft wrote it for is passed over, and later deleted

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aFileThatReturnsToALaterTableOfItsFolderIsNotPassedOver`
- **Known issue:** If you put a Parquet file that Weft wrote back into the same attached folder without its `_weft_files.json`, Weft takes it for what a failed statement left: it skips the file, and deletes it with the next `DROP TABLE` or `CREATE TABLE AS` there. Rename the file first.

**How it showed.** A table's file was saved, the table was dropped and made again, and the file was put back. Its rows were not read, and there was no error. By reading, the next `DROP TABLE` or `CREATE TABLE AS` in that folder deletes it.

**Cause.** By its name and its place, the file is exactly what a statement leaves whose gateway has died.

**Fix.** None yet. Refusing every such file would make a table unreadable while a second statement races to create it, and would end the promise that a statement whose gateway died can simply be sent again. A file that marks each write as under way would tell the two apart, but a paused node can finish a file after that mark is gone, so the marks would have to stay for ever.

**Cost.** None.
