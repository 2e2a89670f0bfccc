# Without a majority, a password that had been changed could still see and kill its user's queries

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogOutageTest.aPasswordThatMayHaveBeenChangedGivesNoRights`

**How it showed.** It was found by reading, and the documents admitted it. Such a sign-in could also read all of the schema `system`.

**Cause.** Trino does not ask whether users may see or kill their own queries.

**Fix.** A sign-in that could not be checked may call no procedure, and of the system's tables it may read only `system.jobs` and the lists of nodes, which is all that `weft status` needs.

**Cost.** While the gateways have no majority, nobody can list or kill queries where passwords are asked. A client can still cancel its own statement.

**Second look.** By reading: commands, procedures, the system's tables and attached catalogs each ask for a confirmed sign-in. Nothing was found.
