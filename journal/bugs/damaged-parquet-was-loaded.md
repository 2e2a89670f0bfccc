# Damaged Parquet was loaded, and could then break every answer that read it

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E20, which holds now
- **Test:** `LoadTest.refusesParquetWithADamagedValue`, `OtherPeoplesFilesTest.aDamagedFileIsRefused`, `OtherPeoplesFilesTest.anIcebergFileWithADamagedTextIsRefused`

**How it showed.** A flipped bit became another value, and text that is not UTF-8 or a decimal beyond its precision was stored.

**Cause.** Neither the pages' checksums nor the values were checked.

**Fix.** `ChunkInspection` compares the checksums, and `ValueChecks` looks at texts, decimals and times at any depth. A folder of Parquet gets both checks for the columns that a statement reads.

**Cost.** Pages with checksums are read twice. An attached table's columns are all decoded for each page, even if a filter then drops its rows. The effect on speed was not measured.

**Second look.** A flipped bit was tried in an Iceberg table, and [got through](iceberg-pages-were-read-unchecked.md). That is fixed.
