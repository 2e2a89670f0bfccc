# A job that runs across the upgrade is not checked for the iterations before its oldest kept version

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `OlderJobTest.itFailsAlsoIfTheVersionThatItStartedWithIsNoLongerKept`
- **Known issue:** A job that is running during the upgrade, and whose starting version is no longer kept, can go on although a mended fault of the SQL engine has changed rows of its earlier batches. Let jobs end before you upgrade.

**How it showed.** In the simulation, with one wrong batch before the job's oldest version. The job went on, and ended with weights that neither release alone would have made.

**Cause.** [The check](job-across-an-upgrade-mixes-mended-rows.md) computes the job's work again, and can start only from a version that is kept. The older releases recorded nothing else about a job's rows.

**Fix.** None. Nothing is left to compare those iterations with. The job could be failed instead, but that would fail nearly every sound job of 93ebad7, which seldom keeps that version, and the next `TRAIN` would go on from the same weights.

**Cost.** None.
