# `GRANT` ignored the client's catalog, and opened Weft's table of the same name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `RightsTest.aNameInAnotherCatalogIsNotTakenForOneOfWefts`

**How it showed.** After `USE lake.main`, `GRANT SELECT ON SCHEMA main` opened all of `weft.main`.

**Cause.** `GRANT`, `REVOKE` and `SHOW GRANTS` completed a name with the current schema, but never with the current catalog.

**Fix.** They complete it with both, and so refuse it as they refuse its whole form.

**Cost.** None.
