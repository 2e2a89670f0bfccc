# A load rounded or converted values inside maps and rows that it refuses in a plain column

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E15, which holds now
- **Test:** `LoadTest.aValueInAMapIsKeptOrRefusedAsAColumnsIs`, `LoadTest.eachFieldOfAParquetRowIsGuardedByItself`, `FieldParserTest.noValueInAMapIsChanged`

**How it showed.** 1.5 became 2, 7 became true, and 1e300 became Infinity.

**Cause.** Maps went through Trino's lenient cast from JSON, and Parquet's types were compared by counting words in their names.

**Fix.** No value is converted in SQL any more. `FieldParser` reads every type, and `NestedParsers` uses it for each element, key and field. `ColumnConversion` compares a Parquet column with the table's field by field. Keys that become equal, and a key that a row lacks, are refused.

**Cost.** Protocol: the two table functions behind `weft load` have other arguments and results, so the command must be of the gateway's release. A `json` value of over a million elements is refused.

**Second look.** A fraction in a map in an array, keys that become equal, 7 for a boolean field and a time for a date field were loaded by hand. All were refused. The one changed assertion, in `LoadTest`, is stricter: it demands the line and the column of the same refusal.
