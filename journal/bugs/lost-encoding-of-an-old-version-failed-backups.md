# An old version's lost encoding or held-out rows failed every backup

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (R6)
- **Reproduction:** none
- **Test:** `BadDayTest.lostFilesComeBackAndLaterWritesStay`

**How it showed.** Each backup failed with "is lost" until the model was dropped.

**Cause.** Only a version's manifest and weights were probed, and its recipe stayed in the backup.

**Fix.** `LostVersion` also probes the encoding and the held-out rows. A recipe is left out with its last version. A version that has lost only its held-out rows is saved without them.

**Cost.** A backup asks the holders up to twice more for each old version.
