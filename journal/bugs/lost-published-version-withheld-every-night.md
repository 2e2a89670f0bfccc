# A lost published version had every later night withheld

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X9)
- **Reproduction:** X9
- **Test:** `LostVersionsTest.laterJobsAreJudgedByTheLossThatALostPublishedVersionRecorded`

**How it showed.** Every job was withheld with "nothing to compare with", while production could not read `published`.

**Cause.** The comparison always scored the published weights.

**Fix.** The result is scored on the rows kept with the lost version, and compared with the loss that this recorded. It is withheld only if there is no such loss, or a refit or other class weights have changed what it means. The lost version is not computed again.

**Cost.** None.
