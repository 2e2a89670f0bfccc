# A transaction regained a view or a table that was moved to a closed schema and dropped

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Test:** `PlantedSecretTest.aTransactionRegainsNothingThatWasMovedAwayAndThenDropped`. It failed without the fix.

**How it showed.** A reader of a schema lost a view in her transaction when it was moved to a closed schema, and read it again once it was dropped there. She regained a table if that closed schema was dropped, and she made one of its name. She saw only her snapshot's rows.

**Cause.** [The first fix](transaction-regained-a-handed-over-table.md) follows an object by its identity. A dropped view leaves no record, and so went by its old schema. A dropped table went by whichever schema had the name of its last one.

**Fix.** A schema counts what has been moved out of it, and its rights cover an object without a trace only if that count is the same. A dropped table goes only by the very schema in which it was dropped.
Closing every dropped view would have been simpler, but dbt renames and drops views under its readers' transactions.

**Cost.** A transaction that reads by a schema's rights also loses a dropped view if something else left that schema meanwhile, or the schema itself is gone. A schema's rights have one more field, which needs no migration.
