# A job that ended while it computed a lost version did not name the loss

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X8, X11)
- **Reproduction:** X8, X11
- **Test:** `LostVersionsTest.aJobWhoseTimeEndsBeforeALostVersionIsComputedFails`, `LostVersionsTest.aJobThatIsStoppedBeforeThatNamesTheLoss`, `SearchEndingTest.aStopWhileTheLeaderIsRepeatedNamesTheLoss`, `SearchEndingTest.aStopBeforeAnyTrialNamesALostLatestVersion`

**How it showed.** A timed job was `finished` at a version that could not be read. A search that was stopped while it repeated its leader failed with "No value present".

**Cause.** A job's end looked only at versions that it had made. A half-repeated trial was measured anew, so the lead passed to one whose versions were deleted.

**Fix.** A timed job fails, names the loss and advises `TO VERSION 0`; a stopped one says the same in `not_published_because`. So does a search that ends before it has a trial. A repeated trial keeps its score, and the search names it if its version is not back.

**Cost.** A job that must end and has made nothing asks for the holders of the latest version.
