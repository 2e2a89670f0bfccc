# One view of another engine in an attached service failed every listing of columns

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on 6833e905
- **Reproduction:** none
- **Test:** `RightsTest.aListingPassesOverWhatAServiceKeepsForOthers`

**How it showed.** A sound view that Spark had made in a REST service failed that catalog's `information_schema.columns`, and JDBC's listing of all catalogs' columns. So did a table that the service listed, but kept closed to Weft's keys.

**Cause.** It came with [the fix for listings beside an unreadable table](columns-of-a-schema-leave-out-an-unreadable-table.md), which took both for faults.

**Fix.** `ListingMends` passes over both, as it does over a table of another format.

**Cost.** A table that a REST service closes to Weft's keys has no columns in a listing, and only reading it tells why.

**Second look.** Listings of columns, comments and views worked beside views in one or two foreign dialects and beside a table that answered 403, and those of columns still failed when a table answered 400 or 401. A view that the service closes to Weft's keys still failed the listings of columns and comments (N71), until `ServiceMends` passed over that too.
