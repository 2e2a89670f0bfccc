# A stored `TRANSFORM` that cast a time to a short text lost its categories

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `UpgradeTest`

**How it showed.** A model of `CAST(date_trunc('month', seen) AS varchar(7))` predicted -2, 99, 198 and 298 for four months. After the upgrade it predicted 177 for all. No release had this bug.

**Cause.** Its categories are whole texts, and the cast [now cuts them](time-was-stored-beyond-its-text-type.md).

**Fix.** For a version that was trained before format 4, scoring computes its `TRANSFORM` with those casts unmended. Cutting the stored categories instead would merge some, and miss texts that are joined to others or embedded.
The first fix rewrote the casts in the expression, and [missed three kinds](stored-transform-with-nested-casts-predicted-a-constant.md).

**Cost.** A new job would get the cut texts, so it is refused until a `REFIT`. Scoring gets them too, if the cast is in its input query.
