# Replacing an Iceberg table of format 3 was reported as in doubt

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aReplacementInAnEarlierFormatIsRefusedPlainly`

**How it showed.** `CREATE OR REPLACE TABLE t (c integer)`, over a table of format 3, said that the change may or may not have been made. Nothing had been changed.

**Cause.** The default format is 2. Iceberg refuses to go back with an exception of no known kind, which was taken for a failure during the commit.

**Fix.** It is refused beforehand, with an error that names the property to give. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). Its test uses a folder.

**Cost.** None.

**Second look.** Replacements from format 3 to 2, with and without a query, and from 2 to 1 were refused plainly and left no data file behind. Replacements in the same or a later format worked.
