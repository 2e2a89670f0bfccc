# A transaction kept a revoked role in `applicable_roles`

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G305)
- **Test:** `PlantedSecretTest.everyListOfRolesHoldsAtTheSnapshotAndNow`. It failed without the fix.

**How it showed.** A view that was filtered by `information_schema.applicable_roles` went on showing a transaction the rows of a role that had been revoked.

**Cause.** The lists read the accounts at the snapshot alone, as `SHOW USERS` and `table_privileges` did. Those of other catalogs read the present alone, so a new role reached back.

**Fix.** Every list of roles is cut to the session's roles, and each grant that is listed must hold at both moments.

**Cost.** None.
