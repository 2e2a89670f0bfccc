# Through CSV into a new table, one blank text made numbers of the other texts in its column

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, while mending its cousins
- **Reproduction:** none
- **Test:** `RoundTripTest.aBlankTextDoesNotUndoTheMarksOfItsColumn`

**How it showed.** The texts `1.10`, `1.1` and a single space came back as two equal numbers and a NULL.

**Cause.** A column is [marked as text](../meaning-of-values.md#texts-that-look-like-values) only if none of its values is bare. An unload leaves a space bare, and the guess of the type passes over it, so it undid the marks without showing that the column is text. The seeded test had a space only beside `NA`, which kept that column text by itself.

**Fix.** A blank value counts for neither.

**Cost.** None.

**Second look.** None yet.
