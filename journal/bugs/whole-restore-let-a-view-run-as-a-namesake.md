# After a whole restore, a dropped user's view ran as his namesake

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of 45dc9e81 (D205)
- **Reproduction:** D205
- **Test:** `TeamsTest.accountsKeepTheirIdentitiesThroughAWholeRestore`, `AccountMigrationTest`

**How it showed.** After a whole restore into the same cluster, a view that `--table` took from an older backup ran as the later user of its owner's name, and showed her private table to a third user.

**Cause.** A user was told from a namesake by the revision at which the name had passed on. A whole restore set that to zero, since revisions mean nothing in another cluster.

**Fix.** [Each account has an id](../teams.md#an-account-has-an-id), which backups, jobs and running statements go by. Dropped tables lose an owner's name when the account goes.

**Cost.** A part of a backup from before format 5 comes back without its owner if that user's password changed between the backup and the upgrade. The restore says so.
