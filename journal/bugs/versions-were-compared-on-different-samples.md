# After another TRANSFORM, chance withheld equally good results

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (J305)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.anotherTransformIsJudgedOnTheSameRows`

**How it showed.** Three of six equally good results were withheld.

**Cause.** The published version got a sample of other rows, and the error of the difference was taken for 0.

**Fix.** [Both samples go by id, and are paired](../measuring-a-night.md#two-definitions). The test fails on bcc05fe3.

**Cost.** After such a refit, up to four more scans of the held-out rows. Without an `id`, or if the old query no longer runs, the owner must publish once.
