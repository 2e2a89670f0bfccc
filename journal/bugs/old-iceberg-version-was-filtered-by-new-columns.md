# An old version of an Iceberg table was filtered by the new columns

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.anOldVersionIsFilteredByItsOwnColumns`, `IcebergFiltersTest.aWidenedColumnCanBeFiltered`

**How it showed.** `price` was dropped, and `price_cents` renamed to `price`. `FOR VERSION AS OF ... WHERE price = 10` then found no row, until the next write. A filter of an old version on a column that had been dropped, renamed or widened failed for good.

**Cause.** Trino names the filter's columns as the old version does. Its estimates, and Iceberg's scan of the latest snapshot, look those names up in the present schema.

**Fix.** Both are given a view of the table that has the schema of the version that is read. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** The schema is parsed once more for each scan and estimate.

**Second look.** A tester ran random filters on old versions after renames, drops and widenings, and none gave wrong rows. An old version could still not be read if a later partitioning did not fit its names or types, which has its own entry.
