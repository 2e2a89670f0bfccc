# The owner of a renamed schema could not bring back others' tables that were dropped in it

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** `SharedSchemasTest.aRenamedSchemasOwnerKeepsItsDroppedTables`

**How it showed.** After the rename the table left her `system.dropped_tables`, and `UNDROP` found it under neither name. So it was if she dropped the schema.

**Cause.** The schema's owner was looked up by the name that the schema had when the table was dropped.

**Fix.** A dropped table's key names the user who owned its schema then. It keeps the name under which it was dropped, so it comes back by `UNDROP TABLE old.t AS new.t`. To move dropped tables with a rename would not have served a dropped schema. The test fails without the fix.

**Cost.** For a table that an earlier release dropped, the schema is still looked up by its name, until the retention ends.
