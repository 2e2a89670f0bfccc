# A feature in other units withheld every night

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (J303)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.aFeatureInOtherUnitsIsPublishedOnceItIsLearned`, `MeasuredNightsTest.otherUnitsExcuseNoCorruptNight`

**How it showed.** After `hour` became `hour * 60`, each result was withheld for a loss that it did not have.

**Cause.** It was scored on kept rows that had hours.

**Fix.** [It reads the published version's tables through its own query](../measuring-a-night.md#two-definitions). The first test fails on bcc05fe3.

**Cost.** After such a refit, up to four more scans of the held-out rows. Without an `id`, or if the old query no longer runs, the owner must publish once.
