# `predict` in a row pattern failed with an internal error

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** two independent tests, of models and of clients
- **Reproduction:** none
- **Test:** `ScalarPredictTest.aMistakenCallIsRefused`

**How it showed.** In `DEFINE` or `MEASURES`, in a window's pattern or in a default of `JSON_TABLE`, it threw an `UnsupportedOperationException`.

**Cause.** The engine's walk over a plan's expressions leaves out those places, so `BatchScalarCalls` neither planned nor refused the call, and the compiler asked for code that the function does not have.

**Fix.** That request for code is itself refused, wherever the call stands, with the advice to make it in the select list of a subquery. A pattern is matched row by row, and a model scores batches.

**Cost.** None.
