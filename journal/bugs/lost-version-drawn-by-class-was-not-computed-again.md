# A lost version that was drawn by class was not computed again

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F303)
- **Reproduction:** none
- **Test:** `LostDisksTest.aVersionThatWasDrawnByClassIsComputedAgainAcrossAJobThatHasNoneLeft`

**How it showed.** A job between the whole version and the lost one had no version left. The replay scanned 19 more times, and failed with "integer overflow".

**Cause.** It went by the lost version's recipe, whose order of classes begins at that job's first example.

**Fix.** The replay's recipe begins at the version that it starts from, with what that one had drawn. The test fails without the fix.

**Cost.** None.
