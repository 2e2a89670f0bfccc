# Codes and long whole numbers were changed inside arrays, in folders' names and in some spellings

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W7, W14)
- **Reproduction:** W7, W14
- **Test:** `FieldParserTest.aCodeIsRefusedAtAnyDepth`, `FieldParserTest.aWholeNumberIsNotRoundedHoweverItIsSpelled`, `LoadTest.aFolderKeepsItsCodesButMayPadAMonth`, `LoadTest.aWholeNumberInParquetIsKeptOrRefusedWhateverItsType`

**How it showed.** `20000001.0` became 20000000 in a `real`, as did the same double from Parquet. `"01234"` became 1234 in an array, a map, a row and a folder's name.

**Cause.** Columns of text, Parquet and the guess of types each had a check of their own, which went by the spelling or the file's type. Nested values had none.

**Fix.** `NumberMeaning` decides by the value, and every parser of a number, the guess and Parquet's conversion ask it. A whole floating number reaches a `decimal` with all its digits.

**Cost.** Doubles above 16,777,216 that happen to be whole need `--codes-as-numbers` for a `real`. So does a folder padded to three digits or more, such as `day=007`, for a number.

**Second look.** None yet.
