# A bloom filter hid the rows of a widened column, and -0.0

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aBloomFilterHidesNoRow`

**How it showed.** After an Iceberg column with a bloom filter was widened from `integer` to `bigint`, `k = 70` found no row in the older files. `DELETE` deleted nothing, and `MERGE` inserted the key again. `x = 0` missed -0.0, also in folders of Parquet that DuckDB had written.

**Cause.** The filter holds hashes of the stored bytes. Trino hashed the constant in the width of the SQL type, and a floating one by its bits.

**Fix.** A whole number is looked up in both widths. Bloom filters of `real` and `double` columns are not used. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults), and is in the reader that both kinds of catalog use; only Iceberg was run. Those of ORC are never read.

**Cost.** A bloom filter of whole numbers lets about twice as many row groups pass in vain, and one of floating numbers skips none.

**Second look.** A tester ran 449 filters on folders of Parquet that DuckDB and Arrow had written, with narrow and unsigned integers, -0.0 and NaN, and each gave the rows of an unfiltered read. The setting that would turn on ORC's bloom filters is refused. Nothing broke.
