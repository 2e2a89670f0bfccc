# A table that was undropped after a whole restore did not guard its models

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of history
- **Reproduction:** drop a table, restore a whole backup, `UNDROP` it and make a model of it; then refit the model on another table, and revoke `SELECT` on the first
- **Test:** `HistoryKeeperTest.aTableWhoseRightsARestoreHasTakenComesBackWithAnIdentity`

**How it showed.** The model's owner could still read its `inputs` after losing `SELECT`, and a reader who had `SELECT` was refused them. No release had this.

**Cause.** A whole restore deletes all rights, and a table's identity is recorded with them. Without one, the table counted as a source that is gone.

**Fix.** `UNDROP` gives such a table a new identity.

**Cost.** None.
