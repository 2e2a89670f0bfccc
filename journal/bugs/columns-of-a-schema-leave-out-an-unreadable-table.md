# A listing of many Iceberg tables' columns leaves out one that cannot be read, without an error

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Found by:** a tester of the fixes, on 682e0b5f
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.norDoesAListingOfAllColumns`
- **Known issue:** A listing of the columns of a whole attached Iceberg catalog leaves out any table whose description cannot be read just then, and only the gateway's log says so. `SHOW TABLES` still has that table, and a listing that names it gives the error.

**How it showed.** It is what [the fix for listings of one table](listing-of-one-table-was-empty-in-an-outage.md) left.

**Cause.** Trino's connector takes any failure to load a table in such a listing to mean that the table is just being dropped.

**Fix.** None was tried. The listing could load again each table that it has left out, and fail with that. But one damaged table would then keep every user's tool from listing any columns, since JDBC asks across all catalogs.
A warning with the answer would be better, and the connector has no way to send one.

**Cost.** None.
