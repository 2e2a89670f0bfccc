# A large unsigned number in a file that was added to an Iceberg table was negative

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, before their release
- **Test:** `IcebergFiltersTest.anAddedFileKeepsItsUnsignedNumbers`

**How it showed.** PyIceberg's `add_files` took a file of `uint32` for a column of `long`. Weft read 4,000,000,000 as -294,967,296, and under a filter called the file corrupt.

**Cause.** Trino's reader widens 32 bits with their sign, whatever the file says. Loads and folders convert such a column themselves, but Iceberg's tables do not.

**Fix.** `WideningMends` widens the values without a sign, and `ParquetMends` their bounds. The test was seen to fail on bcc05fe3.
An unsigned number too large for its Iceberg column was not tried, since PyIceberg refused to add such a file.
