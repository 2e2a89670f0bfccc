# The advice for training a search's trial again gave other weights

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent check of the promises
- **Reproduction:** none
- **Test:** `SearchEndingTest.aStopDuringAnOutageDoesNotFailTheSearch`

**How it showed.** A model that was created with the original's options and those in `system.trials` trained to other bits than the trial. A `learning_rate` given alone chose Adam, where the trial had Muon.

**Cause.** Defaults are settled by `CREATE MODEL`, trials inherit them, and `system.trials` shows only what varies. The trials were right, and the message of a search that ends in a stall was not.

**Fix.** It now says to begin from `SHOW CREATE MODEL`, with which the finder got equal bits. The test only reads the message, and was not run without the fix.

**Cost.** None.
