# The owner of a renamed schema cannot bring back others' tables that were dropped in it

- **Area:** access
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** `SharedSchemasTest.aRenamedSchemasOwnerKeepsItsDroppedTables`

**How it showed.** After the rename the table leaves her `system.dropped_tables`, and `UNDROP` finds it under neither name.

**Cause.** `TableRules.renameSchema` does not move dropped tables, and `DroppedTables.restorableBy` looks the schema up by its old name.

**What was tried.** Nothing yet. A fix must not move what was dropped in an earlier schema of the same name.

**Until it is fixed.** The table's owner or an administrator brings it back, with `UNDROP TABLE old.t AS new.t`.
