# A renamed column of an Iceberg table showed another column's values

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U8, which holds now
- **Test:** `OtherEnginesTest.aColumnThatOnceDifferedOnlyInCaseDoesNotShowTheOthersValues`

**How it showed.** A file had `v` and `V`, and the second was renamed.

**Cause.** Trino puts a Parquet file's names into lower case, and finds its pages by them.

**Fix.** A file with two such columns or fields is refused.

**Cost.** Its other columns cannot be read either.
