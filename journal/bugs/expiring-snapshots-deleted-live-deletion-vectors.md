# Expiring snapshots deleted deletion vectors that were in use

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.expiringOneDeletionVectorKeepsTheOthersOfItsFile`

**How it showed.** In an Iceberg table of format 3, one statement deleted rows from two files, and a later one from one of them. After `expire_snapshots`, the table could not be read.

**Cause.** All vectors of a statement share one Puffin file. Iceberg deleted the file of each vector that had been replaced, without looking for others in it.

**Fix.** `expire_snapshots` deletes no file of vectors. They are known by the ending `.puffin`, which Trino and Iceberg's own writers give them. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** Those that are no longer used stay until `remove_orphan_files` is run.

**Second look.** A tester ran random deletions, rollbacks and replacements on tables of formats 2 and 3, with expiries and removals of orphans between them. Every table kept its rows.
