# A replacement that gave a partition column another type broke an Iceberg table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aReplacementThatNoEarlierPartitioningFitsIsRefused`, `IcebergFiltersTest.anOldVersionIsReadWithoutThePartitioningOfItsReplacement`

**How it showed.** A table was partitioned by `month(d)`, and `CREATE OR REPLACE` made `d` a text. That was confirmed, and from then on the table could be neither read nor dropped. The other way round, the version before the replacement could not be read.

**Cause.** A replacement keeps all earlier partitionings, and a column's number if its name stays. Iceberg applies each of them to the present schema as it loads a table, and to an old one as it reads that version.

**Fix.** Such a replacement is refused before it writes anything. An old version is read without the partitionings that do not apply to it. The cures are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). They apply to a catalog service too, but their tests use a folder.

**Cost.** Such a column needs another name, or a new table. A table that is already in this state is not repaired.

**Second look.** A tester ran the first reproduction again, and replacements that drop a partition column, bring it back or take a partition's name. Each was refused or left a table that could be read.
Another tester ran the finder's script and a dozen more tables, with nested, renamed, removed and returning partition columns, sort orders, and columns named like an earlier partition. Each change either worked or was refused, and every table stayed readable.
