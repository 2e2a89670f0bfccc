# A write under a slow clock answered for the time before it

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of history
- **Reproduction:** restart the only gateway with its clock two days behind, update a table, set the clock right, and read the table as of a moment before the restart
- **Test:** `TimeTravelTest.aDateFromThePastCountsOnlyFromWhenItsVersionIsKnownToHaveExisted`

**How it showed.** The read gave the updated rows, with no error.

**Cause.** The last rightly dated version seemed to end before it began, so it enclosed no moment. That left one candidate, and so no doubt.

**Fix.** A version that is dated over a second before an earlier one answers for later moments only as far back as its [age](../catalog-time.md) reaches. Other such moments are refused.

**Cost.** After a clock that was ahead, the same moments are refused although the answer would have been right.
