# A table named `t$versions` stood in for the versions of a later table `t`

- **Area:** access
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** `SharedSchemasTest.anothersTableDoesNotStandInForATablesVersions`, `ListingNameTest`

**How it showed.** One user created `t$versions`, and another then `t`. An administrator read the first user's rows as the versions of `t`, and its owner was denied them.

**Cause.** A stored table wins over a listing, and a listing's name was guarded only while its table existed.

**Fix.** Creating, renaming, bringing back and restoring a table or a view each refuse the second of the two names, in the transaction that gives it. To let the listing win would have put stored tables out of reach. The first test fails without the fix. It used to expect that both names could be given, and now expects the refusal, and then the table's own versions.

**Cost.** The upgrade to format 5 renames the stored table of an earlier pair, as to `t_versions`, and logs that. Refusing the ambiguous name would have shut both out. Queries and views that meant the stored table need its new name.
