# Through CSV into a new table, a column of texts such as `[1, 2]` can come back as arrays

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Found by:** the developers, while mending its cousins
- **Reproduction:** none
- **Test:** `RoundTripTest.textsThatLookLikeArraysStayTextsInATableOfOnlyTexts`

**How it showed.** The text `[1, 2]` came back as an `array(real)`, equal to what `[1,2]` gives. It takes a column in which every text is such an array, with a comma or a quote in it. The header must also lack a bare name that is spelled like the column's own, as when that is the only one, or the only one with a space.

**Cause.** An unload [marks texts](../meaning-of-values.md#texts-that-look-like-values) with needless quotes. Here neither the name nor a value can have any, and the file is byte for byte what pandas writes for real arrays.

**Until it is fixed.** Create the table first, or unload to Parquet or JSON Lines.
