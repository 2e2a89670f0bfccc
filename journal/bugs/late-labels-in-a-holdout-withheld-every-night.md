# NULL labels among the rows that a condition held out withheld every night

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the upgrade from 377fade0
- **Reproduction:** none
- **Test:** `VerdictsTest.heldOutRowsWithoutLabelsAreUsualIfTheModelBeganWithThem`

**How it showed.** A model held out its latest rows, of which half had no label yet. On the very rows of `CREATE MODEL`, each job "skipped 15.0% of the rows for a NULL label, where 0.0% is usual". No release had this bug.

**Cause.** A job [counts those rows](rows-held-out-by-a-condition-were-not-counted.md), but the usual share was that of the fitted rows alone.

**Fix.** `CREATE MODEL` counts them too.

**Cost.** One more scan of the held-out rows. An earlier release's model has no such count, so it needs one `PUBLISH` if they raise its share by over ten points.
