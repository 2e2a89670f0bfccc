# A sample of ids hid skipped rows from a strict `max_skipped_share`

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of [drawing before the join](../drawing-before-the-join.md), before its release
- **Reproduction:** none
- **Test:** `StagedSourcesTest.aStrictLimitOnSkippedRowsSeesOneThatNoSampleHas`

**How it showed.** Ten of 2.4 million shipments got a new class. A model with `max_skipped_share = 0` reported no unknown label, and was published.

**Cause.** A model that is drawn by its ids counted them in 65,536 rows or so, whatever its limit. That suits the default of 2%.

**Fix.** Below a limit of 1%, the counted rows grow with the inverse square of the limit, so that their error stays the same part of it. A limit of 0 counts all rows. No batch changes.

**Cost.** The first scan of such a job joins more rows, or all. The usual share of NULL labels is still that of the fit's sample, so a tiny limit may withhold a first result that has no more of them.
