# The manual's `predict` was a syntax error through Ibis

- **Area:** clients
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** A205
- **Test:** `PythonTest.theExamplesOfTheManualRun`

**How it showed.** sqlglot takes `predict` for BigQuery's, and sends `PREDICT(MODEL 'm', TABLE ...)`.

**Cause.** Our test only parsed the examples, and never ran what came out.

**Fix.** The manual writes `system.predict`, with which the table function passes too. The test runs its examples with Ibis itself. Superset was not run.

**Cost.** The tests install Ibis.
