# The standard lists of rights were empty

- **Area:** access
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 45dc9e81 (A204)
- **Reproduction:** A204
- **Test:** `TeamsTest.theStandardListsAreTrueAndShowEachUserWhatConcernsHer`

**How it showed.** `information_schema.table_privileges`, `SHOW ROLE GRANTS` and `SHOW CURRENT ROLES` succeeded with no rows despite grants, and `enabled_roles` failed. A tool that compares grants with those that it wants found nothing to revoke.

**Cause.** We had taken `GRANT` over from Trino's parser, and left Trino's own questions about rights with their default answers.

**Fix.** `StandardListings` answers them from the rows of `SHOW GRANTS`, in each of the three places where Trino asks: our connector, an attached catalog's, and outside any catalog.

**Left.** Trino asks no connector for `system.metadata.tables_authorization` and its two kin, so they are refused, with the advice to use `SHOW GRANTS`. They were empty up to bcc05fe3. Its JDBC driver refuses `getTablePrivileges` by itself.
