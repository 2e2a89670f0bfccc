# A source failed on rows whose partners had been thinned

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F306)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.theOptionalSideOfAnOuterJoinIsNotThinnedAlone`

**How it showed.** A query that runs well failed as a source with "Division by zero".

**Cause.** Of `lanes LEFT JOIN history`, the history was filtered by the drawn rows' keys and the lanes were not, so an expression met lanes without a history.

**Fix.** A link leads only to a table that can be filtered by itself (`KeyTracer.restrictingAlone`). The history is reached through the lanes, which get a stage for that. One filter for both would not do, since a filter is made anew after a fault. The test fails on bcc05fe3.

**Cost.** One more small stage. The parts of a union that are grouped both within it and above it are read whole.
