# A listing of many attached tables' columns left out one that could not be read, without an error

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on 682e0b5f
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.norDoesAListingOfManyTables`, `IcebergFiltersTest.norDoesAListingOfAFolderOfParquet`

**How it showed.** It is what [the fix for listings of one table](listing-of-one-table-was-empty-in-an-outage.md) left. While an Iceberg table's description was damaged, `SHOW TABLES` had the table, and `information_schema.columns` had none of its columns.
A folder of Parquet did the same, and `system.metadata.table_comments` showed no comment for such a table. All four cases of the tests failed before the fix.

**Cause.** Trino's connectors take any failure to load a table in such a listing to mean that the table is just being dropped.

**Fix.** `ListingMends` compares each listing with the names of the tables that the user may see, and asks by name for each one that is missing or has no comment. That gives the table, or shows that it is gone, or fails the listing with the reason.

**Cost.** One table that cannot be read now fails every listing of columns or comments that includes it, for all who may see it. That takes in a tool that lists all catalogs' columns through JDBC, and the shell's completion of names in that catalog.
The error names the table, and a listing that leaves it out by schema or name still works. A listing can also fail once while such a table is being dropped. Each of these listings asks for the tables' names a second time.

**Second look.** About 2,500 listings succeeded while tables were made, replaced and dropped in Weft and in both kinds of folder, and users saw only what they may. One sound view in Spark's dialect failed every listing of columns that included it, which it had not done before the fix. So does a table that the service lists but forbids. Both [are fixed](view-of-spark-failed-every-listing.md).
