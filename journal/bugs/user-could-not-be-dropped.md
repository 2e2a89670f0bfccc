# A user could make herself, or anyone, impossible to drop

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G7, which holds now
- **Test:** `RightsTest.usersRolesAndSchemasCanBeDroppedHoweverMuchNamesThem`

**How it showed.** With grants on 270 views of long names, `DROP USER` and `DROP SCHEMA ... CASCADE` were refused as too large a change.

**Cause.** Both named every record in one transaction, which may take 1 MB.

**Fix.** An account is ended first, in a small transaction, from which on nothing that was granted to it has any effect. The grants and memberships then go in batches. If that breaks off, creating the name again finishes it first, so nobody inherits. The same holds for roles. A schema's contents are deleted by prefix, still in one transaction; that names only the tables that keep old versions, so it fits about ten thousand of those.

**Cost.** None.

**Second look.** By reading, a drop only shrinks the catalog, so the quota cannot refuse it. On a cluster, dropping a role ended its members' rights at once, and a new user of its name inherited nothing.
