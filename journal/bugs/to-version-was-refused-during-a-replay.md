# `TO VERSION`, sent again while it computed a lost version, was refused

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X12)
- **Reproduction:** X12
- **Test:** `LostVersionsTest.toVersionWaitsForTheJobThatComputesALostVersion`

**How it showed.** The statement failed with "is being trained", and advised a stop.

**Cause.** It looked for a job with its own target, and the replay's target is the latest version.

**Fix.** While the latest version is lost, it waits for whatever job the model has.

**Cost.** None.
