# A write under a clock that was set back can change what `FOR TIMESTAMP AS OF` shows of a quiet table

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `TimeTravelTest.aDateFromThePastIsDoubtedThoughItsTableHasNoLaterOne`

**How it showed.** A moment showed one row. The only gateway's clock was set back by a minute, the row was deleted, and the clock was put right. The same moment then showed no row, where a refusal is promised.

**Cause.** `TimeTravel` knows of a step only from a table's own dates being out of order. They are in order if its last version is older than the step is long.

**What was tried.** Nothing yet. The leader would have to record each step of [the catalog's time](../catalog-time.md), and the test would then have to make one.

**Until it is fixed.** After most gateways' clocks were set back, read by version.
