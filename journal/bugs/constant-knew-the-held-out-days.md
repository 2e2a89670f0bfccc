# Sound nights lost to a constant that knew the held-out days

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (report J3)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.theConstantKnowsOnlyTheTrainingRows`

**How it showed.** Five of 23 sound nights on the flights were withheld as no better than a constant.

**Cause.** The constant was fitted to the two held-out days, and so knew their weather.

**Fix.** Under a condition [it is fitted to the training rows](../measuring-a-night.md#the-constant). The test fails on bcc05fe3.

**Cost.** None.
