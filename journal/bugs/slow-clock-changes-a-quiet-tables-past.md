# A write under a clock that was set back can change what `FOR TIMESTAMP AS OF` shows of a quiet table

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `ClockSimulationTest.aDateFromThePastIsDoubtedThoughItsTableHasNoLaterOne`

**How it showed.** A moment showed one row. The only gateway's clock was set back by a minute, the row was deleted, and the clock was put right. The same moment then showed no row, where a refusal is promised.

**Cause.** `TimeTravel` knows of a step only from a table's own dates being out of order. They are in order if its last version is older than the step is long.

**Fix.** The catalog notes the past moments that are read. A leader that dates a change before one, or after a step back that it saw, [records that with the change](../catalog-time.md#steps-back), and those moments are refused.
The test now sets a clock back. Before, it wrote dates directly, past the leader.

**Cost.** The first read of a past moment takes a commit, so it fails while the catalog cannot write. Each dated change looks through about 32 small records. Each step leaves a few for good.
