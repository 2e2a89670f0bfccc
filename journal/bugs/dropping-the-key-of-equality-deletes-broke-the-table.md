# Dropping the key of equality deletes made an Iceberg table unreadable

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.theKeyOfAnEqualityDeleteStaysUntilItIsApplied`

**How it showed.** Another program had deleted rows by the values of a column. `DROP COLUMN` of that column was confirmed, and every read and `DELETE` was refused from then on.

**Cause.** Trino needs the column to apply those deletes, but does not look for them before it drops one.

**Fix.** The drop is refused while the current snapshot has such a delete. `optimize` applies and removes them. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). Its test uses a folder, and was not run without the cure.

**Cost.** A drop reads the manifests of the table's deletes. A table that is already in this state is not repaired.

**Second look.** The drop was refused, also after the key had been renamed, and it worked after optimize, also when no row was left. A rollback to a snapshot from before that optimize is still confirmed after the drop, and reading the table is then refused. FOR VERSION AS OF reads that snapshot rightly.
