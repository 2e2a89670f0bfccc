# One bad row ended the doubt about its column

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W2)
- **Reproduction:** W2
- **Test:** `SavedFilesTest.aRowThatIsSetAsideEndsNoDoubt`, `SavedFilesTest.aDateThatIsSetAsideStillShowsTheOrder`, `SavedFilesTest.stringsOfJsonAreDoubtedAtAnyDepth`, `LoadTest.aDoubtAboutAColumnFailsALoadThatSetsRowsAside`

**How it showed.** With `--max-bad-rows`, `1.250` beside `3,50` was loaded as 1.25, `+47` beside a word as 47, and `03.04.2026` beside `12.25.2026` as a day in April. Strings of JSON were never doubted.

**Cause.** The client gathered its evidence from CSV alone, knew no types, and expected a bad value to fail the load.

**Fix.** The nodes gather `Spellings` in a pass of their own, by the table's types and at any depth, and `Doubts` judges them. A row that is set aside can raise a doubt, but not end one. [The decision](../meaning-of-values.md) has the options.

**Cost.** A load of text reads its pieces once more, unless it makes a new table of JSON.

**Second look.** None yet.
