# The audit log named no table for the statements of models

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (V9)
- **Reproduction:** V9
- **Test:** `ModelContentsTest.theAuditLogNamesTheTablesThatAModelsStatementsRead`

**How it showed.** The lines of `CREATE MODEL`, `REFIT`, `TRAIN` and `training_batch` had no `detail`.

**Cause.** They read through the system's own queries, which have no lines.

**Fix.** Freezing a source, or listing a batch of one, notes its tables in `InnerReads`, for the line of the client's statement.

**Cost.** None. A job that a schedule starts is no statement, and still has no line.
