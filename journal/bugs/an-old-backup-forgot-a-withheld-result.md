# A model from a backup of format 1 scored with its withheld version

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** a script of that test
- **Test:** `JobsTest.theMigrationFindsAWithheldResultByItsJob`

**How it showed.** After such a backup was restored, `predict` without a version answered from a corrupt night, and a clone published it.

**Cause.** The migration found a withheld result by its job's record, and a backup has none.

**Fix.** Without that record, a job's result that follows the published version counts as withheld.

**Cost.** So does one of `publish = false`, which must then be named or published.
