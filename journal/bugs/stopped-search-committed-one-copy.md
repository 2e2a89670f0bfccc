# A stopped search committed a version with one copy, or threw its trials away

- **Area:** jobs
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X3, X10)
- **Reproduction:** X3, X10
- **Test:** `SearchEndingTest.aStopBesideAnAbsentHolderCommitsTwoCopies`, `SearchEndingTest.aHolderThatGoesWhileTheTrialIsJudgedDoesNotCount`, `SearchEndingTest.aStopBesideAnAbsentHolderKeepsATrialThatHasNotWon`

**How it showed.** With one holder away, `STOP TRAINING` published a best trial whose files had one copy, while `min_copies` said two. If the trial had not won, the stop failed and deleted it.

**Cause.** A version that shares files could only wait for their repair, which an absence switches off. So a stop skipped the check for the trial, and gave up on it for the model's old weights. `min_copies` was inherited, not counted.

**Fix.** `SharedContent` counts each file's holders, and writes the short files again under the caller's lease. Every new version of a job or a statement then passes `VersionGate`, which counts shared files once more, since judging may take minutes, and asks for the majority. A clone shares its original's manifest, and so is still refused instead.

**Cost.** The short files pass through the gateway, one after another, and a stop waits for that. A checkpoint's files have just been synced, so its commit makes no further call.
