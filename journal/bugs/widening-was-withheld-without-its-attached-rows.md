# A widening was withheld once its attached source had changed

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `WideningTest.isPublishedThoughTheLastJobsAttachedRowsAreGone`

**How it showed.** After a folder of Parquet or an Iceberg table was written again, a widened version was withheld without a word, though it predicted the same bits. No release had this bug.

**Cause.** [The check of its predictions](a-refit-published-other-predictions.md) reads the last job's rows, and took a failed scan for a difference.

**Fix.** A widening keeps predictions whatever the rows are, so it is published if those cannot be read. A refit, which reads today's rows, still needs the check.

**Cost.** Such a widening is not checked.
