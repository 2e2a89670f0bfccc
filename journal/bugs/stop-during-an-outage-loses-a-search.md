# A search that is stopped while its result cannot be committed fails, and loses its trials

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `SearchEndingTest.aStopDuringAnOutageDoesNotFailTheSearch`

**How it showed.** Both holders of a model's latest version were down, and its search's trials were whole. `STOP TRAINING` failed with "this can be retried", but the search had ended and its trials were gone. The model kept its version.

**Cause.** A trial that is not judged is committed along with a copy of the model's own version, which must be read for that. When [the curfew](search-kept-no-curfew.md) is over, `SearchDriver.setBack` ends the search with the last passing error.

**What was tried.** Nothing yet. A stop may not wait for absent nodes, and trials have no place outside a running search.

**Until it is fixed.** Bring nodes back before you stop a search.
