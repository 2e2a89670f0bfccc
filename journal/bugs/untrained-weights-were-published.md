# Stopping a first job published its random initial weights

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `PublishingTest.untrainedWeightsAreNeverPublished`, `PublishingTest.aResultThatIsNoBetterThanAConstantIsPublishedOnlyByHand`, `JobsTest.initialWeightsAreNotPublishedByAJobOrByHand`

**How it showed.** `STOP TRAINING`, sent while the job was sampling, answered that version 0 was published. It had an AUC of 0.44. A first result that had learned nothing was published as well.

**Cause.** A result was only ever compared with the published version, and a first one had none.

**Fix.** A version records that it is untrained, or no better than a constant. That goes with it into restores, clones and exported files, none of which publishes it.

**Cost.** The gateway reads the held-out rows once more when a job ends.
