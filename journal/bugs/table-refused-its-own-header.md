# A load refused the CSV that an unload had written from a table of the same columns

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `UnloadTest.oddNamesAndValuesComeBackIntoATableOfTheSameColumns`

**How it showed.** A column named `2025` or `a|b`, or a value that equalled its column's name, made the load fail unless it was given options.

**Cause.** The load judged the first line by its looks alone, although the table's own names say whether it is a header.

**Fix.** A first line that consists of the table's column names, between commas or the given delimiter, is the header. [A new table](csv-cannot-show-that-it-has-a-header.md) has no names to go by.

**Cost.** A load reaches a gateway before it looks into its files.

**Second look.** By reading, no row is lost: a first line is taken only if each of its fields names a column, and a name that comes twice is refused.
