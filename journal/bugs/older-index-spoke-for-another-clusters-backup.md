# Another cluster's backup with a damaged index was expired without `--replace`, if an older one was this cluster's

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.anOlderSoundIndexDoesNotSpeakForAnotherClustersDamagedBackup`

**How it showed.** A second cluster took a target over with `--replace`, and its backup's index was then cut or lost. The first cluster's next backup went on unasked, and with `--keep 1` deleted the other's files.

**Cause.** [The name of the latest backup](damaged-index-let-another-cluster-expire-a-backup.md) was consulted only if no index at all was sound.

**Fix.** A name that says whose the latest backup is always counts. The names of earlier releases do not say, so there the latest sound index still decides.

**Cost.** None.
