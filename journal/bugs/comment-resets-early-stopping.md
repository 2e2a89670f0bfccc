# A comment on a source table resets early stopping

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aCommentDoesNotUndoAnEarlyStop`

**How it showed.** With `COMMENT ON` between two runs a model ended at version 401 with a loss of 0.560, and without it at 251 with 0.454.

**Cause.** `FrozenQuery.hasSameTablesAs` compares the tables' whole records, less their lists of files.

**What was tried.** Nothing yet.

**Until it is fixed.** Tag the best version before you comment on a source.
