# A search for orphans deleted the data of another Iceberg table in the same folder, if the catalog did not list that table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded; it is what another fix left
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.soDoesASearchForOrphans`, `OtherPeoplesFilesTest.noDeletionTakesALodgersDataForLeftovers`, `OtherPeoplesFilesTest.aCatalogServicesTableFreesAnotherProgramsFilesOnlyIfItNamesThem`

**How it showed.** A table outside the catalog wrote its data into the folder of one inside, and kept its versions elsewhere. `remove_orphan_files` deleted that data. It is what remained of [the lodger's bug](drop-takes-the-data-of-a-lodger-for-leftovers.md).

**Cause.** A data file did not say whose it was. We had concluded that no fix was possible, since a lodger's file and a failed write's can be the same in name, place and bytes. But the name is ours to choose.

**Fix.** Each file that Weft writes for a table has [a mark of that table in its name](../iceberg-pointers.md#whose-file-it-is), and a search is shown no others. The search for lodgers, and the file that stopped a search in a used folder, are gone.

**Cost.** Names are 22 characters longer. What other engines or earlier releases have left is never deleted as an orphan, and nor are the files of a table that never came to exist.
