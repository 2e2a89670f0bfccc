# A model on another user's view was refused once the table was large

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G4, which holds now
- **Test:** `HiddenRowsTest.aModelCanBeTrainedOnAViewOfALargeTable`

**How it showed.** `CREATE MODEL` and `TRAIN` failed with "Access Denied" from about 200,000 rows on.

**Cause.** The guard against `EXPLAIN` took the system's own estimate of the source for one.

**Fix.** Estimates in the system's own session pass. Their figures only choose slices, and reach no client.

**Cost.** None.

**Second look.** Read, with its test; nothing was found.
