# Scoring and export without a tag used a version that had just been withheld

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `PublishingTest.afterAWithheldNightNothingScoresWithTheLatestVersionUnlessItIsNamed`

**How it showed.** After a night on corrupt labels the RMSE was 190 instead of 0.7. A clone of that model published the same version.

**Cause.** A read that names no version sees the latest, whatever has been found out about it.

**Fix.** [They refuse it](../published-versions.md#reading-after-a-withheld-job), and say how to name a version. A clone takes the verdict over.

**Cost.** A changed default: a client that names no tag gets an error after a withheld job.
