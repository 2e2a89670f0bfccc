# A restore failed on a damaged file although its spare was sound

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.aDamagedFileGivesWayToItsSoundSpare`

**How it showed.** A backup saves a file under a spare name while a paused writer may still delete the usual one. If that usual one was damaged, the check and the restore failed.

**Cause.** The spare was tried only if the usual name was absent.

**Fix.** `Archive.read` tries each of a file's names until one gives the right bytes, for restores, checks and manifests alike.

**Cost.** None.
