# `EXPLAIN TRAIN` in a transaction took the model from its snapshot, but the source from the present

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `ModelTransactionsTest.thoseThatWriteAreRefusedAndThoseThatReadSeeTheSnapshot`

**How it showed.** Eighteen statements about one model were repeated inside read-only transactions, while the model was trained on, restored, replaced and dropped, and its source was replaced and dropped.
All gave their first answers but this one, which failed with "Table 'weft.main.uv' does not exist". The test fails without the fix.

**Cause.** The forecast of the sampling took a snapshot of its own.

**Fix.** It uses the statement's. The same search scored 55 expressions in a `TRANSFORM`, among them those of many mended faults, and compared them with the same expressions in a query. No prediction differed.

**Cost.** None.

**Second look.** Read: the model, its latest version and its source now come from the statement's one snapshot. The fix was taken out, and the test failed on the number of rows.
