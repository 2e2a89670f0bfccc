# A far worse result was published after a feature was dropped

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (J302)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.thePublishedVersionReadsAFeatureThatWasDropped`, `MeasuredNightsTest.versionsThatCannotBeComparedWaitForTheOwner`

**How it showed.** After a refit that dropped one feature and added another, a result that was 9% worse was published.

**Cause.** The published version was fed NULL for the dropped feature, and the objection of the kept rows was excused by the new column.

**Fix.** [Each version reads the same ids through its own definition](../measuring-a-night.md#two-definitions). The first test fails on bcc05fe3.

**Cost.** After such a refit, up to four more scans of the held-out rows. Without an `id`, or if the old query no longer runs, the owner must publish once.
