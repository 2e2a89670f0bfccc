# weft load refused many files that weft unload had written

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E16, which holds now
- **Test:** `RoundTripTest.everyValueComesBackUnchanged`, `UnloadTest.whatCouldNotBeReadBackIsRefused`

**How it showed.** Rows, many maps, arrays of `uuid`, intervals and text with a zero byte could not be read back.

**Cause.** Those types were left to casts that do not exist.

**Fix.** `FieldParser` reads them all, also picoseconds and years before 0 and after 9999, and Parquet's texts are parsed for the types that it lacks. A zero byte is quoted in CSV, and only one outside quotes marks a file as binary. The test takes random values of 28 types, alone and in an array, a map and a row, through each format. What cannot be written so that it comes back is refused by `weft unload`: a map with arrays, maps or rows for keys, and a row with two fields of one name.

**Cost.** Those two refusals. A map's binary keys are hexadecimal in text files, like other binary values.

**Second look.** Empty and blank texts, rows of NULL and odd keys came back by hand. [A row that equals the header](unloaded-row-looked-like-a-header.md) did not, and is refused now.
