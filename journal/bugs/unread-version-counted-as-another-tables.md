# A version or a folder that could not be read counted as another table's, or as absent

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U1, U2 and U3, which hold now
- **Test:** `StoreFaultsTest.aStatementLeavesItsTableAsItWasOrAsItShouldBe`, `DamagedTablesTest.aNewestVersionThatCannotBeParsedIsNotPassedOver`, `DamagedTablesTest.aListingThatFailsDoesNotOpenTheInsideOfAnIcebergTable`, `DamagedTablesTest.aDamagedManifestOfParquetFailsOnlyItsOwnTable`

**How it showed.** One 503 let a drop through a service delete a live folder's table, and another opened the inside of an Iceberg table as Parquet. A newest version that did not parse gave older rows. A damaged `_weft_files.json` failed `SHOW TABLES` for its whole catalog.

**Cause.** Reading a version was written twice, and both gave nothing for several different reasons. That is safe when choosing files to delete, and wrong for a guard.

**Fix.** `StoreReads` fails unless the store gives a file or says that it is absent. `VersionFile` tells whole, absent and illegible apart, and only a whole version with another UUID is another table's. Above a location, only a refusal is excused.

**Cost.** An illegible version after Weft's own makes its table unreadable, until it is removed or the catalog names a version.
