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

**Cost.** Such a listing fails for an attached table that cannot be read, or that is dropped at that very moment. It also fails by the name of a model's table while that model's files are out of reach, even for a user who may not see the model.

**Second look.** With two of three gateways paused, 38 listings were sent at once, of which 13 had no answer within 40 s and none of the others was silently short, where four had been empty on the build before; the test's two listings were empty there too. Some 60 present, missing and odd names gave the same answers as before, except for attached tables that cannot be read, which now also fail a listing of columns whose LIKE matches them, and which a listing of the columns of a whole schema [then still left out silently](columns-of-a-schema-leave-out-an-unreadable-table.md). On one run with a model's manifest out of reach, listings by the name of one of its tables failed even for a user who cannot see the model; they told her nothing that a SELECT does not.
