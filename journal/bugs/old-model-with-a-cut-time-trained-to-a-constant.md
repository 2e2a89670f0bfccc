# After the upgrade, a model with a cut time in its query, or a `TRY_CAST`, trained to a constant

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `UpgradeTest.anOldBackupRestores`

**How it showed.** `TRAIN` was not refused for `TRY_CAST(moment AS varchar(10))` in a `TRANSFORM`, nor for any such cast in the model's query or its views. The job took every category for unknown, and published a constant.
A cast of a time with a zone to `VARCHAR(255)`, which cuts nothing, was refused, and its column started afresh. No release had this bug.

**Cause.** [The refusal](stored-transform-with-nested-casts-predicted-a-constant.md) looked only at a `TRANSFORM`, and there only at `CAST`.

**Fix.** `TextMends.isChangedCast` knows both casts. `FormulasOfColumns` follows them through today's query, to the columns that the model reads. So a view that casts to `VARCHAR` instead lets training go on without a refit.
The failures were seen on a cluster that 377fade0 had filled; the test itself was not run without the fix.

**Cost.** Until a model has a version of this release, each `TRAIN` plans its query twice more.
