# A filter skipped a file of Polars by the false bounds in an Iceberg manifest

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second reading of the fix for Polars' footers
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.falseBoundsThatAnotherProgramHasRegisteredHideNoRow`

**How it showed.** After PyIceberg's `add_files` of a file of Polars with a NaN, `x < 100` found none of 99 rows.

**Cause.** Polars leaves each page with a NaN out of its bounds, and `add_files` copies them into the manifest. The file was skipped before its footer could show who wrote it.

**Fix.** Wherever a manifest is read, an entry loses the bounds of each real or double column whose NaNs it does not count, unless Weft wrote the file. [The journal](../others-parquet.md#false-bounds-in-a-manifest) has the options.

**Cost.** A filter on a floating column opens the files that Trino or PyIceberg wrote, and skips by their footers. Metadata tables and statistics lack those bounds, and so does a manifest that Weft has rewritten.
