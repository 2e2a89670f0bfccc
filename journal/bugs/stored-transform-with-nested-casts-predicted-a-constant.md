# After the upgrade, a stored `TRANSFORM` with a nested cast predicted a constant

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `UpgradeTest`, with the model `daily`

**How it showed.** Models that predicted about 0, 100, 200 and 300 gave one number for all rows after the upgrade. They cast a time to a short text and that to a longer one, or cast an array of times, or shortened a `CHAR`.
And a `TRAIN` of any such model, without the `REFIT` that the changelog asks for, trained on unknown categories and published a constant. No release had this bug.

**Cause.** [The earlier fix](stored-transform-lost-its-categories.md) took the length off a time's cast. That changed the types around it, did not reach into arrays, and knew nothing of `CHAR`.

**Fix.** Nothing is rewritten. The mends of those casts stand aside while an older version's `TRANSFORM` is computed, so it has the old types and values at any depth.
A job's check for new types now counts such a cast as one, and so refuses `TRAIN` and names `REFIT`.

**Cost.** Those casts look up a scoped value. A model is refused for a cast that could cut, even if none of its values is long enough; a schedule then fails until the `REFIT`.
