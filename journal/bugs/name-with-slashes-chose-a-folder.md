# A user chose a table's folder in a catalog service by slashes in its name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `RightsTest.onlyAnAdministratorChoosesAFolderByATablesName`

**How it showed.** A user who had only `CREATE` on a REST catalog made the table `"sales/x"`. Its files lay in the folder of Parquet of another catalog, which could then no longer be read.

**Cause.** Only administrators may give a table a place, but the check looked only at the properties. The connector puts the name into the default path as it is.

**Fix.** `AttachedGuard` takes a slash in the name for the choice of a place.

**Cost.** None.

**Second look.** A slash in the name was refused in `CREATE TABLE`, with and without a query or `OR REPLACE`, and a rename was refused too, while an administrator could still make such a table. Names such as `..`, names with `%2F`, a backslash, `#` or `?`, and a partition column and value with `../` all stayed in the table's own folder.
