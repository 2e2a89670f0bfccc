# A table named `t$versions` stands in for the versions of a later table `t`

- **Area:** access
- **Class:** WRONG
- **State:** open
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** `SharedSchemasTest.anothersTableDoesNotStandInForATablesVersions`
- **Known issue:** If someone has made a table named `t$versions` before `t` is created, its rows are returned in place of the versions of `t`.

**How it showed.** One user created `t$versions`, and another then `t`. An administrator read the first user's rows as the versions of `t`, and its owner was denied them.

**Cause.** A stored table wins over a listing, and a listing's name is guarded only while its table exists.

**What was tried.** Nothing yet. Creating, renaming, bringing back and restoring a table would each have to refuse the second of the two names.

**Until it is fixed.** Rename the table that has the listing's name.
