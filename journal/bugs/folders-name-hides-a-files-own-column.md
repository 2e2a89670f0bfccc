# In an attached folder, a name such as `day=5` hides a file's own column `day`

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Found by:** a tester of the fixes, before their release
- **Test:** `IcebergFiltersTest.aFoldersNameDoesNotHideAColumnOfItsFile`
- **Known issue:** In an attached folder of Parquet, a folder named `column=value` hides a file's own column of that name, even where their values differ. Rename the folder, or use `weft load`.

**How it showed.** A file with the days 5 and 6 lay in `day=5`. The attached table had 5 in both rows, while `weft load` of the same folder [keeps the file's values](load-changed-the-values-that-folders-name.md).

**Cause.** `ParquetMetastore.storedColumns` leaves out each column that a folder names, as Hive's connector needs.

**Fix.** None was built, for want of time. Two were weighed. If the file's values win, no folder can be skipped in a table whose files repeat their folder's value, and the column may change its type.
A refusal must be made for the whole table, since a filter skips the folder before a file is read. So it has to rest on the footers' bounds, which a file may lack.
