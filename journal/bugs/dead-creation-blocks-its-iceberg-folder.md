# A gateway that dies while it creates an Iceberg table leaves a folder that must be deleted by hand

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationWhoseGatewayDiedLeavesItsFolderFreeForTheNext`
- **Known issue:** If a gateway dies during `CREATE TABLE AS` in an attached Iceberg folder, no table is made and nothing is lost, but the statement is refused from then on. Delete the folder that the error names.

**How it showed.** The documents admitted it, and `AttachedCatalogsTest` has always deleted the folder after it killed the gateway. The test puts such a file there, and the creation is refused.

**Cause.** A table is created only in a folder that holds no file, since its drop deletes all that are named as Iceberg's writers name theirs.

**Fix.** None was built. The names alone are no proof, as they may be the data of a table that [keeps its versions elsewhere](drop-takes-the-data-of-a-lodger-for-leftovers.md) or has lost them, and a drop would then destroy it.
A creation would have to mark its files as unfinished first, as it does in a folder of Parquet, and a later one would have to be safe from a gateway that was only paused.

**Cost.** None.
