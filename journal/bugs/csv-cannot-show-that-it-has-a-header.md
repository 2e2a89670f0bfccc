# A load of CSV into a new table could not always tell a header from a row

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `LoadTest.theFirstLineIsTheHeaderAndIsShownUnlessTheUserConfirmsIt`, `UnloadTest.oddNamesComeBackIntoANewTableToo`

**How it showed.** A file without a header, whose first row was plain words, lost that row to the names without a word. The other way round, an unloaded file with a column named `2025` was refused until `--header` was given.

**Cause.** The two are the same bytes: `Ann,red` over `Bob,blue` is also what an unload writes for columns named so. Rules about mail addresses, UUIDs and recurring values narrowed the doubt, but no rule can end it.

**Fix.** The first line is the header unless `--columns` is given, and those rules are gone. A table's names confirm a header, and so do words above values that are not text. Otherwise the load prints the names that it took, and what to do if they are a row. An unload quotes each name that is not a bare word, so that its delimiter is never in doubt.

**Cost.** A file such as `1,2` over `3,4` is loaded with a note, where it was refused. `Ann,unknown` over `Bob,3` counts as confirmed, and shows only in the printed columns. The test that wanted a refusal of `Ann,red` is replaced by one that wants the note.

**Second look.** None yet.
