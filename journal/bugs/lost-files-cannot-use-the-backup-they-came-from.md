# `--lost-files` cannot use the backup that a file came from

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of bcc05fe3
- **Test:** `DamagedBackupsTest.aRestoredFileThatIsLostComesBackFromTheSameBackup`
- **Known issue:** Until a restored cluster's first backup, `weft restore --lost-files` cannot bring back a restored file. Take a backup right after a restore, or use `--table` with `--as`.

**How it showed.** After a restore and an insert, a restored data file was lost. `--lost-files` said "Still lost: 1", although the target had exactly those bytes.

**Cause.** A restore gives each file a new id, and the search goes by ids.

**Not tried yet.** A lost data file could be sought among the archive's files of its size, and checked against its reference. Manifests have other bytes, so they need the old names to be recorded.
