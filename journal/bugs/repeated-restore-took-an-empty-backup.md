# A repeated restore succeeded with a backup of the empty cluster

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `RestoresTest.noBackupOfTheEmptyClusterTakesThePlaceOfTheOneThatItBegan`

**How it showed.** A cluster went back to its own latest backup, and its nightly backup ran meanwhile. The gateway was killed. The same command then restored no table, and reported success.

**Cause.** A restore takes the latest backup anew. The guard against saving an empty cluster covered only another cluster's backups.

**Fix.** An empty cluster is not backed up while a restore runs or has left its checkpoints, unless `--replace` is given. The test was seen to fail with the fix taken out.

**The first fix was not whole.** It went by checkpoints, and a restore that was killed before its first had left none. [The record of its date](backup-expired-the-date-being-restored.md) now comes before any file.
