# A large job without a holdout could publish a constant

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading the fix of D203
- **Test:** `JobFinisherTest.aConstantIsWithheldHoweverLongItsSourceTakesToScan`, `KeptScansTest.theRowsOnWhichAResultIsJudgedCostNoScanAndAreTheSameIfTheyAreDrawnAgain`

**Cause.** The check for a constant scanned the source, so a timed job skipped it if that cost over 600 seconds of a core, and a stopped one over 15.

**Fix.** It [reads the job's own spool](../dead-units.md#withholding-a-constant), and no job is exempt.

**Cost.** A spool is kept for up to 32,768 rows longer. If it is lost at the very end, it is drawn again, and a job that has no time for that withholds its result.
