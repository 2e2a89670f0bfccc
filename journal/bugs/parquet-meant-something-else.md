# Four forms of Parquet were not read as their writers meant

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W4, W5, W6, W15)
- **Reproduction:** W4, W5, W6, W15
- **Test:** `OrdinaryParquetTest.anOldListOfListsLosesNoValues`, `OrdinaryParquetTest.aMapWithAKeyTwiceIsRefused`, `OrdinaryParquetTest.aNamedIndexThatPandasOnlyNotesIsNotDropped`, `OrdinaryParquetTest.sparksOldCalendarIsConvertedOrRefused`

**How it showed.** In loads and attached folders, an old list of lists lost values, a map kept a key twice, a named index of pandas vanished, and Spark's 1500-02-29 was refused.

**Cause.** Trino's reader takes a repeated field in a list for one element, and compares no keys. Nothing read pandas' note, which alone holds an evenly spaced index. The Julian leap day is no Gregorian date.

**Fix.** The first three are refused, with their cause and what to do. The leap day becomes the first of March, as in Spark.

**Cost.** The keys of each map in a foreign file are hashed as it is read, also in Iceberg tables.

**Second look.** None yet.
