# After a restore, a user whose name had been reused did not count as having started her own jobs

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RestoreRulesTest.aUserWhoseNameWasReusedOwnsTheJobsThatSheStartsAfterARestore`

**How it showed.** It was found by reading. She would have seen her jobs only for as long as she had a right to their models.

**Cause.** Her account kept the [revision from which jobs are hers](new-user-inherited-from-a-dropped-one.md), which was one of the old cluster's.

**Fix.** A restore clears it, since a backup holds no jobs.

**Cost.** None.

**Second look.** By reading, the revision is used only for jobs and the list of queries, of which a backup holds neither, so clearing it opens nothing.
