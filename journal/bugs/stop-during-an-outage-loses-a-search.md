# A search that was stopped while nothing could be committed failed, and said that a retry would help

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `SearchEndingTest.aStopDuringAnOutageDoesNotFailTheSearch`

**How it showed.** Both holders of a model's latest version were down, and its search's trials were whole. `STOP TRAINING` failed with "this can be retried", but the search had ended and its trials were gone. The model kept its version.

**Cause.** A trial that is not judged is committed along with a copy of the model's own version, which must be read for that. When [the curfew](search-kept-no-curfew.md) is over, `SearchDriver.setBack` ends the search with the last passing error.

**Fix.** It ends as every stalled job does: without an error, at the model's last version. `not_published_because` names the fault, the best trial and its version, and `system.trials` keeps that trial's options. The same holds ten minutes after an interval.

**Cost.** The trial's weights are still let go, which is [an open bug](stop-during-an-outage-lets-go-of-the-best-trial.md).
