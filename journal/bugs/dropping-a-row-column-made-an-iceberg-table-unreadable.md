# Dropping a ROW column made an Iceberg table unreadable

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aFieldThatOncePartitionedTheTableStays`

**How it showed.** A table had once been partitioned by `address.zip`. `DROP COLUMN address` was confirmed, and every read failed from then on.

**Cause.** Files cannot be read without the fields by which they are partitioned. Trino refuses to drop such a field, but did not look inside a row.

**Fix.** Every change of a schema is refused if it takes away a field of a present or earlier partitioning. That covers an enclosing field and a new type of the row too. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** Such a column goes only with `CREATE OR REPLACE TABLE`. A table that is already in this state is not repaired.

**Second look.** A tester ran random changes of columns and partitionings, in which such drops were refused and the tables stayed readable. CREATE OR REPLACE with another type for a partition column still broke a table for good, which has its own entry.
