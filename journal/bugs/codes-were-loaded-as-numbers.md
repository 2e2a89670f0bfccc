# Codes that look like numbers became other values

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `SavedFilesTest.aCodeIsNotAppendedToNumbers`, `SavedFilesTest.doubtsNumbersByTheirNeighbours`, `OrdinaryParquetTest.dailyFilesGetTheTypesThatHoldThemAll`

**How it showed.** `+47` and `1E5` became 47 and 100000 in a new table. Appended to a column of numbers, `01234` became 1234, and a long identifier lost its last digits in a `double`.

**Cause.** Only the guess of a new table's types knew of codes, and only of some.

**Fix.** Leading zeros, a long number after a plus, and a whole number that a floating type would change are refused value by value. `+47` and `1E5` are codes if their column has no negative number and no fraction. `--codes-as-numbers` admits them all.

**Cost.** Padded numbers such as `01` for January need that option, except for two digits in a folder's name.

**Second look.** None yet.
