# A view over a closed view of `VALUES` showed its hidden rows in plans and statistics

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G15, which holds now
- **Test:** `HiddenRowsTest.rowsThatAreWrittenIntoAClosedViewAreHiddenToo`

**How it showed.** `EXPLAIN` and `SHOW STATS` printed a salary that stood only in a view to which the reader had no right.

**Cause.** The barrier was raised only for a scan or a table function that the reader may not read.

**Fix.** The guard also marks each view inside another's that the sender may not read, and such a mark raises the barrier.

**Cost.** A reader who may read all the tables, but not a view between, can no longer explain the outer view.

**Second look.** By reading the guard: each inner view is judged by the sender's own right to it. Nothing was found.
