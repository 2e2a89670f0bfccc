# A search that must end during an outage lets go of its best trial's weights

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `SearchEndingTest.aStopDuringAnOutageKeepsTheBestTrialsWeights`
- **Known issue:** A search that is stopped while nothing can be committed lets go of its best trial's weights. `not_published_because` says how to train them again.

**How it showed.** Both holders of a model's latest version were down, and its search's trials were whole. After `STOP TRAINING` the model kept its version, and the trials' weights were gone. No version of the model is lost, and the same rows train the trial to the same bits again.

**Cause.** A trial's versions end with its search. One that is not judged is committed along with a copy of the model's own version, which must be read for that.

**What was tried.** The search [no longer fails](stop-during-an-outage-loses-a-search.md), and names its best trial. No commit can keep the weights:

| Option | Against it |
|---|---|
| Wait for the holders | A stalled job must stop at once, and the model would be locked for as long as they are away |
| Commit the trial, and the model's own version after it unread | Its copies are not counted, which is [X3](stopped-search-committed-one-copy.md). If the holders never return, a copy cannot be computed again, while the original can |
| Commit the trial alone | A fault would make the model go on from weights that nothing has judged |

Keeping the trial outside the model until the nodes are back would need a statement that takes it up. That was not built.

**Until it is fixed.** Stop a search once the nodes are back, or train the trial again as `not_published_because` says.
