# Sound nights can be withheld after a refit that adds weights or derives a feature otherwise

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `VerdictsTest.aSoundNightFollowsARefitThatChangesWhatRowsMean`

**How it showed.** After a published `REFIT` that added a `sample_weight`, or that turned `x` into `-x`, each night on unchanged rows lost on "the held-out rows kept with the published version".

**Cause.** A refitted version [keeps the earlier held-out rows](../one-decision-to-publish.md). Those have no weights, or have passed the former `TRANSFORM`, and nothing records that.

**Until it is fixed.** Look at the data, and `PUBLISH` one night.
