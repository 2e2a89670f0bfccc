# One empty array made a series of vectors

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H306)
- **Test:** `MovingDataTest.anEmptyArrayAmongVectorsCountsAsNull`

**How it showed.** One `ARRAY[]` among 50,000 vectors took the AUC from 0.95 to 0.75, without a warning.

**Cause.** The first scan saw two lengths. The series then counted the empty array as NULL, so the warning saw only one.

**Fix.** An empty array is NULL for a vector too, in fitting, training and scoring. The test fails on bcc05fe3.

**Cost.** A stored model now scores an empty array, which it had refused. One array of another length still makes a series, with a warning.
