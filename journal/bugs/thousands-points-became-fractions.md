# A point between thousands was read as a decimal point

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `SavedFilesTest.doubtsNumbersByTheirNeighbours`, `LoadTest.numbersThatMayMeanSomethingElseAreKeptAsTextOrRefused`

**How it showed.** `1.250` pieces, beside prices such as `3,50`, were loaded as 1.25.

**Cause.** Each value was judged alone.

**Fix.** `Doubts` judges a column by all its values and by its neighbours. A doubtful column stays text in a new table, with a note, and is refused for a column of numbers. `--decimal-mark` reads either spelling.

**Cost.** A file with semicolons whose only fractions have exactly three digits needs `--decimal-mark point`. Between commas or tabs, `1.250` with no other evidence is still a fraction.

**Second look.** None yet.
