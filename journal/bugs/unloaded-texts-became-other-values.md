# Unloaded texts came back into a new table as numbers and dates

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W19)
- **Reproduction:** W19
- **Test:** `RoundTripTest.textsThatLookLikeOtherValuesStayTexts`, `RoundTripTest.aStringOfJsonStaysApartFromTheValueThatItSpells`

**How it showed.** Through CSV, the texts `1.1` and `1.10` became one number, and an empty text beside `5` became NULL. Through JSON Lines, the text `01.02.2026` became a date.

**Cause.** Neither format has types, and the unload left no sign of them.

**Fix.** The unload marks such texts with needless quotes or a needless escape, and a new table respects [those marks](../meaning-of-values.md#texts-that-look-like-values).

**Cost.** Another program's file that happens to be quoted in just that way gets a column of text, with a note.

**Second look.** None yet.
