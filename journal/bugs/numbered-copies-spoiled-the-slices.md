# The numbering of copies made a large join's slices worse, and its job stalled for good

- **Area:** models
- **Class:** HANG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none; it came with [the numbering of copies](holdout-took-all-copies-of-a-row.md), and was in no release
- **Test:** `SourceDatabaseTest.theNumberingOfCopiesHasNoSayInHowASourceIsSliced`

**How it showed.** On two nodes of 1 GB, a model with a holdout over a join of 400,000 rows of 800 bytes was created, and ad0d0f4c trained it. Now each scan ran out of memory, and the job stayed stalled until it was stopped.

**Cause.** The slicer was given the query that numbers the copies. Its estimates made it cut by `id % 5`, which it does not for the source alone, and one of those slices did not fit.

**Fix.** The source is sliced as for any other scan, by one of the model's columns, and copies are numbered within each slice. The fault was seen on real nodes, where the model trains again, and a join in four slices gave the bits of its rows without slices. The test has a made-up engine, and fails if the slicer is given the numbered query.

**Cost.** None. The numbering has [parts of its own](numbering-copies-of-large-vectors-runs-out-of-memory.md) within each slice.

**Second look.** By reading, the slicer sees only the columns by which copies are grouped, so it cannot part them by any other. Nothing was found.
