# Renaming a schema to a name with a capital let another user take all its tables

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G1, which holds now
- **Test:** `RightsTest.aSchemaThatIsRenamedWithCapitalsKeepsItsOwnerAndGrants`, `SchemaRepairTest`

**How it showed.** After `ALTER SCHEMA staging RENAME TO Payroll`, the schema's grants stopped working, and whoever created a model named `payroll` owned its tables.

**Cause.** Trino passes the new name as it was typed. The schema's record lay under that, and its tables under the name in lower case. The guard then took any table in a model's schema for the model's.

**Fix.** Every key of a schema or table is made through `Tables.canonical`. The guard looks for a stored table first, as the resolver of names does. The leader mends split schemas within a second, also those from a backup (`SchemaRepair`). If the name has been taken since, the schema and its tables become `payroll_2`, and the log says so. The repair is new code, so its test could not be run without it. Also tried with capitals: renaming tables, views and columns, `ADD COLUMN ... AFTER`, and the names of the built-in schemas.

**Cost.** None.

**Second look.** On a cluster: schemas and models named with capitals, `İ`, `ſ`, `/` and `%2F`, renames onto a model's name, and tables named as another's `$files`. None reached another user's objects.
