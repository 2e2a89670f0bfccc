# A comment on a source table resets early stopping

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aCommentDoesNotUndoAnEarlyStop`, `VerdictsTest.norDoesACommentOnAView`

**How it showed.** With `COMMENT ON` between two runs a model ended at version 401 with a loss of 0.560, and without it at 251 with 0.454.

**Cause.** `FrozenQuery.hasSameTablesAs` compares the tables' whole records, less their lists of files.

**Fix.** A frozen query records a digest of what its rows depend on, which each table and view gives as its `Relation.content`. A table whose latest versions only set comments keeps that of the version before them.
A view's comments and a table's `keep_versions` reset the count too, and no longer do.

**Cost.** A job of an earlier release recorded no digest, so the first job after it compares the whole records, as before.
