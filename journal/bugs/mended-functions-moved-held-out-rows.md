# After the upgrade, rows with a mended time or number changed sides in silence

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a review of [Trino's later fixes](../upstream-fixes.md#a-second-reading), before their release
- **Reproduction:** none
- **Test:** `UpgradeTest.anOldBackupRestores`

**How it showed.** A model of 45dc9e81 that gave a date the zone of Sydney trained on after the upgrade, although 5 October now had another value.

**Cause.** Only changed texts refused `TRAIN`. Other changes were taken for new data, but a row without an id is hashed by its values, so one that was trained on could become held out.

**Fix.** `ChangedResults` also knows a quotient of `NUMBER`s, `inverse_beta_cdf`, and a date's midnight and `date_trunc` in the zones where they changed between 2000 and 2040. `REFIT` then says that the holdout is split anew.

**Cost.** It goes by the model's zone. It misses `date_trunc` of values in another such zone, older dates, and extreme values such as a cosine near 1e200.
