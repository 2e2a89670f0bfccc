# Dropping a tag could take away the version from which a job was computing a lost one

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the core, by reading
- **Reproduction:** none
- **Test:** `JobsTest.droppingATagTakesNoVersionFromUnderAJob`

**How it showed.** Only in the test.

**Cause.** A change of tags let go of every version that nothing kept, and a replay keeps none.

**Fix.** While the model has a job, that is left to the job's next commit, or its end.

**Cost.** The space comes back that much later.
