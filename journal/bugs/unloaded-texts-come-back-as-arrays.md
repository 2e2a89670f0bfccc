# Through CSV into a new table, a column of texts such as `[1, 2]` came back as arrays

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, while mending its cousins
- **Reproduction:** none
- **Test:** `RoundTripTest.textsThatCsvCannotMarkAreRefusedAndComeBackInTheOtherFormats`, `RoundTripTest.oneWordAnywhereSparesAColumnTheNeedForMarks`

**How it showed.** The text `[1, 2]` came back as an `array(real)`, equal to what `[1,2]` gives. It takes a column in which every text is such an array, with a comma or a quote in it. The header must also lack a bare name that is spelled like the column's own, as when that is the only one, or the only one with a space.

**Cause.** An unload [marks texts](../meaning-of-values.md#texts-that-look-like-values) with needless quotes. Here neither the name nor a value can have any, and the file is byte for byte what pandas writes for real arrays.

**Fix.** `weft unload` refuses a column of text that has no mark and that a new table would give another type. It names the formats that can hold it, and `weft sql --format csv` for files that only other programs read. The same goes for numbers and dates under [a header that cannot be signed](one-quoted-column-stays-text.md).

A first draft judged each piece alone, and so would have refused a column whose only word is in another piece. Now each piece reports its guesses through `UnmarkedTexts`, and the client judges the whole file.

**Cost.** That refusal, which comes at the end: no file appears, but standard output has had the rows. A column that is watched has its types guessed until its first word or mark in each piece. `RoundTripTest.textsStayTextsUnderAnyNames` had two cases that are now refused, and they have moved to the test of the refusal.

**Second look.** None yet.
