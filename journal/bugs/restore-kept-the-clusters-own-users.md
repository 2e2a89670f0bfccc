# A restore kept the users and grants that the cluster had before

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E21, which holds now
- **Test:** `RestoreRulesTest.theClustersOwnUsersGrantsAndCatalogsGo`, `RightsTest.aRestoreLeavesEveryoneTheRightsThatTheyHad`

**How it showed.** A user who was made to try the new cluster stayed an administrator, and a grant on the empty schema `main` opened all restored tables.

**Cause.** A restore only added records.

**Fix.** The transaction that reveals the backup first deletes all accounts, rights and attached catalogs.

**Cost.** Catalogs that were attached before the restore must be attached again. If the backup's `admin` never changed the first password, `admin` has the new cluster's first password afterwards.

**Second look.** By reading: the sweeps come before the move, in the same transaction. The trial cluster's ended jobs stay in `system.jobs`, since they describe the cluster.
