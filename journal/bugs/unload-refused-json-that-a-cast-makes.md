# An unload refused `json` values that it used to write

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `UnloadTest.oddNamesAndValuesComeBackIntoATableOfTheSameColumns`, `FieldParserTest.jsonThatHasAKeyTwiceKeepsBothValues`, `RowSinkTest.parquetTakesSuchAValue`

**How it showed.** `CAST(ROW(1, 2) AS json)` could be unloaded in no format, and neither could a very large value. Only the first test was run without the fix.

**Cause.** [A fix](unload-wrote-what-was-too-large-to-load.md) made the unload refuse what a column of `json` would not take, where the load could as well have taken it.

**Fix.** A load keeps a value that has a key twice with all its members in their order. Parquet takes `json` of any size again, since it holds that as text.

**Cost.** Such a value is not equal to what `json_parse` makes of the same text, which drops a member. One of over a million elements loads only into a column of text.

**Second look.** By reading, the second parser keeps the limits of the first, and refuses a value that is cut short or followed by another.
