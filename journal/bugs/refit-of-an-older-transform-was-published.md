# A refit or an import of an older version was published with other predictions

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `UpgradeTest.anOldBackupRestores`

**How it showed.** A model of 377fade0 cast a time to `VARCHAR(7)` in its `TRANSFORM`. After the `REFIT` that the changelog asks for, production's predictions went from 132, 195, 239 and -76 to 199, 158, 97 and 99. An import of its export gave the same. No release had this bug.

**Cause.** Only [a version's own recipe](stored-transform-lost-its-categories.md) said that it needs the whole texts. The refit's check fed both versions the cut ones, and an import got a recipe of this release.

**Fix.** A refit counts each column that the two releases compile otherwise as derived otherwise, so it starts afresh and is not published. An export names the format that trained it, and an import keeps that.

**Cost.** Such a feature must be learned again.
