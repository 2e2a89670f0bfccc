# Sound nights can be withheld after a refit that adds weights or derives a feature otherwise

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `VerdictsTest.aSoundNightFollowsARefitThatChangesWhatRowsMean`

**How it showed.** After a published `REFIT` that added a `sample_weight`, or that turned `x` into `-x`, each night on unchanged rows lost on "the held-out rows kept with the published version".

**Cause.** A refitted version [keeps the earlier held-out rows](../one-decision-to-publish.md). Those have no weights, or have passed the former `TRANSFORM`, and nothing records that.

**Fix.** Such a refit draws the rows again, by its own definition, from the tables as they were when the version was judged. Tonight's tables have no part in that. The new query must give the old one's rows there, and the label must be derived as before,
so a refit still excuses no wrong labels: `VerdictsTest.aRefitThatAddsWeightsExcusesNoWrongLabels`.

**Cost.** One more draw, and two scans if the query is new. If those tables lack the weights, are attached under a new query, or are no longer known because the latest version is itself a refit, the earlier rows stay.
A night that loses on them then needs `PUBLISH`, since missing evidence is never a pass.
