# A limit came after scoring unless every column was selected

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a check of the promises on models, on 1a0d90f7
- **Reproduction:** none
- **Test:** `ScalarPredictTest.rowsThatWouldBeDroppedAreNotScored`

**How it showed.** The manual's `SELECT score, baseline, contributions FROM TABLE(explain_prediction(...)) LIMIT 2`, over 20,000 rows and a model of 69 million weights, took 347 s on an overloaded machine. The plan had the limit above the function.

**Cause.** `SpareRowFunctions` lowered a limit only if the function was directly beneath it. Where a query leaves out one of the function's columns, a projection stands between them, and Trino moves no limit through one that only drops columns. `ORDER BY` with a `LIMIT` was never lowered. No test looked at a limit's place.

**Fix.** Both pass through projections, the second if it orders by the input's columns alone.
