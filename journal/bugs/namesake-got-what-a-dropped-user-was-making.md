# A new user owned the table that a dropped namesake was still making

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G303)
- **Test:** `PlantedSecretTest.aNamesakeDoesNotGetWhatADroppedUserWasMaking`. It failed without the fix.

**How it showed.** A user was dropped and her name given out during her long `CREATE TABLE AS`. It committed, and the new user read the copy of a secret table.

**Cause.** The commit wrote the session's name as the owner.

**Fix.** The commit of a table, a view, a schema or a model requires that the name stands for no other account than at the statement's snapshot. Only tables are tested, since the others claim by the same rule.

**Cost.** None.
