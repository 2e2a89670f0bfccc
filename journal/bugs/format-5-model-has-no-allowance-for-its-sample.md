# A strict limit can withhold the first job of a model of format 5

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** the developer who mended [the same for new models](sampled-share-of-null-labels-withheld-a-job.md)
- **Reproduction:** none
- **Test:** `ObjectionsTest.soItIsForAModelOfFormat5`
- **Known issue:** A model of format 5 over a large join, with `max_skipped_share` near 0 and no published version, may have its results withheld for NULL labels that it always had. `PUBLISH` one of them.

**How it showed.** Only in a unit test, on a record without the size of the fit's sample: 30.0% of NULL labels are objected to, where the sample had 29.9%. With the size they pass. No upgraded folder was run.

**Cause.** The allowance goes by `Model.Inputs.sampledRows`, which format 5 lacks.

**What was tried.** Nothing yet. The stored encoding has the sample's size, so the verdict could read it there. The test would then need such an encoding.
