# A restored table answered a moment that a step back of the clock had left in doubt

- **Area:** store
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `RestoresTest.whatAClocksStepBackLeftInDoubtStaysInDoubt`

**How it showed.** A moment was read, the clock went back by a minute, and a row was inserted. The table refused that moment. Restored into another cluster, it answered with the later row.

**Cause.** A `SetBack` lies among the records of the cluster, which a backup leaves out.

**Fix.** A backup holds them, and every restore, whole or of a part, puts them in with its tables.

**Cost.** Revisions mean nothing in another cluster, so a restored table also refuses those moments for versions from just before the step.
