# Nights that had lost a rare class were published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H312)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.aRareClassThatGoesIsMissedUntilTheOwnerAcceptsThat`

**How it showed.** With a holdout, a class of 0.12% fell to 0.04 of its rate in production.

**Cause.** Only the mean loss was compared, of which that class made 2%.

**Fix.** [The rows of each class are compared with those of the published version's night](../measuring-a-night.md#without-held-out-rows), with or without a holdout. The test fails on bcc05fe3.

**Cost.** A class that rightly goes needs one `PUBLISH`. Classes after the 512th are not watched.
