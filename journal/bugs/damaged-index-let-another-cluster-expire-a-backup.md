# If no index of a target was sound, another cluster's backup needed no `--replace`

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.withNoSoundIndexOnlyTheClustersOwnBackupIsFollowedUnasked`

**How it showed.** The only index was cut. An empty cluster's backup then expired that one, whose list and files were sound.

**Cause.** Only an index said whose a backup was, so a target without one passed for an empty one.

**Fix.** A backup's name has a hash of its cluster's id, which decides if no index is sound. So a cluster's own backups go on unasked.

**Cost.** If the only index is damaged, and an earlier release wrote it, the cluster's own next backup needs `--replace` too.
