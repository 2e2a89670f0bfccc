# A join on a field by which an Iceberg table is bucketed failed with a Java error

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `AttachedCatalogsTest.joinsOnAFieldByWhichATableIsBucketed`

**How it showed.** On several nodes, a `FULL JOIN` on `r.b` of a table partitioned by `bucket("r.b", 2)` failed with a `ClassCastException`.

**Cause.** The connector offers the field as the table's partitioning column, with a function that expects the whole row.

**Fix.** A table that is partitioned by a nested field offers the planner no partitioning.

**Cost.** Joins and groupings of such a table always move its rows.
