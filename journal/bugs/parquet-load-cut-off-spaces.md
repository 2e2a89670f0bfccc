# A load of Parquet cut the trailing spaces off a text that was too long for its column

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `LoadTest.parquetLosesNoSpacesToAShortColumn`

**How it showed.** Two letters and two spaces were loaded into a `varchar(3)` without a word. The same text in CSV is refused, as the documents say.

**Cause.** Parquet's texts were left to `INSERT`, which refuses to cut off anything but spaces.

**Fix.** `ColumnConversion` refuses a text that is longer than its `varchar`, at any depth. A `double` that is too large for a `real` was tried too, and was already refused.

**Cost.** Such a column is copied once more during a load.

**Second look.** By reading, it holds in arrays, rows, and the keys and values of maps, and counts characters as `INSERT` does.
