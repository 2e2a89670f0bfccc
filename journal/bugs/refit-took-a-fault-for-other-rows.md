# A refit took a passing fault for a query with other rows

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second reader of the fixes
- **Reproduction:** none
- **Test:** `DerivationsTest.aPassingFaultIsNoAnswer`

**How it showed.** By reading, and then in the test. A refit that changes what rows mean draws the kept held-out rows again, if both queries give the same rows. If a node failed during that comparison, it kept the old rows for good, and sound nights could be withheld.

**Cause.** `Derivations.haveSameRows` answered no to every failure but a cancellation. `Redefinition.rowsDrawnAgain`, which asks it, catches only lasting failures itself.

**Fix.** All of a refit's comparisons go through `SourceFailures.unlessUnreadable`, which sorts failures as a job does. A fault of the cluster fails the statement, which has changed nothing by then.

**Cost.** Such a refit must be sent again.
