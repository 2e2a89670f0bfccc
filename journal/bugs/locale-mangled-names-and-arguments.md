# A locale that is not installed made a load skip files, and an unload run another query

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W1, W18)
- **Reproduction:** W1, W18
- **Test:** `LoadTest.aNameThatIsNoTextLosesNoFile`, `LoadTest.aLocaleThatIsNotInstalledManglesNoName`

**How it showed.** A load of a folder left out `München.csv` without a word, if its name was in Latin-1, or if `LC_TIME` named a locale that is not installed. Under that setting, an unload of `city = 'Zürich'` wrote no rows.

**Cause.** A path went through a string, after which the file had the length 0 and counted as empty. The launcher asked only for the character set, though the JVM falls back to ASCII if any part of the locale is missing. Only `weft sql` checked its argument.

**Fix.** Files are measured and opened by their paths. The launcher chooses UTF-8 whenever `locale` complains. `Weft` refuses any argument that did not decode, and a load refuses such a `column=value` folder.

**Cost.** No argument can hold U+FFFD itself.

**Second look.** None yet.
