# A listing that named one table was empty, without an error, if the catalog was out of reach

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the check of the promises (seed 881545), on 40f4a1bb
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aListingDoesNotTakeATableThatCannotBeReadForAbsent`

**How it showed.** Just as the gateways were cut apart, `information_schema.columns` had no row for a table of three columns.

**Cause.** When a listing names one table, Trino logs any failure to look it up, and goes on as if there were no such table. So it is with columns, tables, views and comments, also for JDBC.

**Fix.** `ListingMends` lets every failure through but those that are about the name. The test needs no outage: it damages the metadata of an Iceberg table, which takes the same way.

**Cost.** Such a listing fails for an attached table that cannot be read, or that is dropped at that very moment.
