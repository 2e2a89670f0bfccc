# A result far worse than a constant was published without a holdout

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H308, N211)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.aNightThatDivergesIsWithheldWithoutHeldOutRows`, `MeasuredNightsTest.flippedLabelsAreWithheldWithoutHeldOutRowsUntilTheOwnerAcceptsThem`

**How it showed.** A training loss of 1,230, against a constant's 0.03, was published, and so were flipped labels.

**Cause.** Only flat predictions were objected to.

**Fix.** [A job's last losses, and the first after the published version, are judged](../measuring-a-night.md#without-held-out-rows). The first test fails on bcc05fe3.

**Cost.** A very short first job on a rare label may be withheld, and scoring must then name its version.
