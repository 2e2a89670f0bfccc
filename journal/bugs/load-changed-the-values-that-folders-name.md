# A load replaced a file's NULLs by its folder's value, and converted that value without a field's checks

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E23, which holds now
- **Test:** `LoadTest.aFolderGivesItsValueOnlyToRowsThatLackTheColumn`, `LoadTest.aFoldersValueIsCheckedAsAFieldIs`

**How it showed.** A zone was dropped, 26-03-01 became a day in the year 26, and a JSON file without the key got NULL.

**Cause.** The folder's value was merged in SQL, with `coalesce` and a plain cast.

**Fix.** The readers add it themselves, through `FieldParser`, and only to rows that lack the column. Escapes that are not UTF-8 are refused.

**Cost.** None beyond the protocol of the load's table functions.

**Second look.** By hand, `p=1.5` was refused for an integer, and an escaped letter came back whole.
