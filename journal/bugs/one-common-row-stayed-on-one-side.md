# A holdout took all copies of one row, or none, if most other rows differed

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none; it is a cousin of F3
- **Test:** `CourseOfTrainingTest.aFewCopiesAmongManySingleRowsAreDividedToo`

**How it showed.** By reading. Beside 40,000 rows that all differ, 30 copies of one more were not [numbered](holdout-took-all-copies-of-a-row.md). They could be all the late shipments of a small carrier.

**Cause.** Whether rows repeat was estimated. A finer estimate still missed a row with under 15 copies among 40,000 single rows, or 50 among a million.

**Fix.** Repeated rows are [found exactly](numbering-copies-of-large-vectors-runs-out-of-memory.md), so two copies are numbered as a million are. The test has ten, without an `id` and with one that is NULL.

**Cost.** Each job with a holdout counts the hashes of its rows.

**Second look.** The test fails if no copies are numbered. A source of one row 8,000 times was trained and judged, and an emptied one gave a clear error.
