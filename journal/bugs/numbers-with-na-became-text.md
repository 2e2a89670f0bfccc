# One NA made a column of numbers text

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `SavedFilesTest.findsWhatStandsAmongNumbers`, `LoadTest.numbersThatMayMeanSomethingElseAreKeptAsTextOrRefused`

**How it showed.** Ten `NA` among 5,000 weights gave a `varchar`, and a model then embedded each weight as a key.

**Cause.** The guess kept only the types that fit, and not what had ruled out the others.

**Fix.** `ColumnGuess` keeps the first such value with its line. A usual spelling of a missing value among numbers, dates or booleans refuses the load and names `--null`. Any other stray value among numbers is named in a note.

**Cost.** To keep such a column as text, create the table first. An unload quotes a text such as `NA`, so that it loads again.

**Second look.** None yet.
