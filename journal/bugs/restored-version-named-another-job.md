# A restored model's versions could name another job

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading the code
- **Reproduction:** none
- **Test:** `JobsTest.aVersionFromAnotherClusterDoesNotNameTheJobThatHasItsIdHere`

**How it showed.** A version from another cluster's backup had a `job_id` that this cluster could give to a job of its own, so a join with `system.jobs` showed the wrong job.

**Cause.** A job's id is a revision of its catalog, and a backup has versions but no jobs.

**Fix.** `job_id` is NULL while this cluster has a job of that id which cannot have made the version. Clearing it in the restore would have lost it also where it misleads nobody, and left models that are already restored as they were.

**Later.** Up to bcc05fe3, a job of the same id on an earlier model of the same name was still taken for the maker. A job now records its model's id.

**Cost.** A job of an earlier format has none, and counts only if the version was committed in its time.
