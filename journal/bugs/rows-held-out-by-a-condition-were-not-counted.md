# A job's counts left out the rows that a condition held out

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T9)
- **Reproduction:** T9
- **Test:** `VerdictsTest.rowsThatAConditionHoldsOutAreCounted`

**How it showed.** The newest 10,000 of 32,000 rows had another unit, and half had a new class. The job reported 20,000 rows, no unknown label and no drift, and was published.

**Cause.** The condition is a filter in the job's query, and only that query's scan counted.

**Fix.** A job's first sampling also counts the rows that the condition picks.

**Cost.** One more scan of those rows for each job with a condition.
